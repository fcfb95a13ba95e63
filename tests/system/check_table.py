"""A check for `tidemark bisect`. Usage: check_table.py DIRECTORY TABLE DATA_URI WAL_URI

Exits with 0 if the image's database has the table, with 1 if it does not, and with 126 if the check itself failed.
"""

import sys
import traceback
from pathlib import Path

from harness.postgres import DATA_VOLUME, WAL_VOLUME, open_database


def has_table(directory: str, table: str, data_uri: str, wal_uri: str) -> bool:
    volumes = [{"name": DATA_VOLUME, "nbd_uri": data_uri}, {"name": WAL_VOLUME, "nbd_uri": wal_uri}]
    with open_database(Path(directory), volumes) as database:
        return database.run_query(f"SELECT to_regclass('{table}') IS NOT NULL") == "t"


if __name__ == "__main__":
    try:
        sys.exit(0 if has_table(*sys.argv[1:]) else 1)
    except Exception:
        traceback.print_exc()
        sys.exit(126)
