"""Drives real Tidemark processes for the system tests and the benchmarks."""

from .checker import CheckError, check_image
from .cluster import Cluster, is_offered, parse_point, parse_time
from .commands import CommandError, Json, get_binary_path, run_command, run_tidemark
from .load import Load, run_load
from .volumes import connect_nbd, hash_volumes
from .waiting import wait_until

__all__ = [
    "CheckError",
    "Cluster",
    "CommandError",
    "Json",
    "Load",
    "check_image",
    "connect_nbd",
    "get_binary_path",
    "hash_volumes",
    "is_offered",
    "parse_point",
    "parse_time",
    "run_command",
    "run_load",
    "run_tidemark",
    "wait_until",
]
