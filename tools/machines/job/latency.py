"""Histograms of the time from a write's issue to its acknowledgement, from the format of tools/common/history.h."""

import math
import mmap
from collections import Counter, defaultdict
from pathlib import Path

REALTIME_OFFSET_WORD, RECORDS_OFFSET_WORD = 3, 4
WORD_BYTES = 8
WORDS_PER_RECORD = 4
KIND_MASK = 0xFF << 24  # In a record's last word. 0 is a data write.
# A prime, so that it does not follow the alternation of dependent writes.
SAMPLING_INTERVAL = 11
BUCKETS_PER_DOUBLING = 16

Histogram = Counter[int]


def get_bucket(latency_ns: int) -> int:
    return round(BUCKETS_PER_DOUBLING * math.log2(max(latency_ns, 1)))


def get_percentile_ms(histogram: Histogram, fraction: float) -> float | None:
    """Has a relative error of about 2%."""
    remaining_count = fraction * histogram.total()
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return math.pow(2, bucket / BUCKETS_PER_DOUBLING) / 1e6
    return None


def read_histograms(history_paths: list[Path]) -> dict[int, Histogram]:
    """Returns one for each Unix second of issue. Each sampled write is counted SAMPLING_INTERVAL times."""
    histograms: dict[int, Histogram] = defaultdict(Counter)
    for path in history_paths:
        with open(path, "rb") as file:
            content = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        words = content[: len(content) // WORD_BYTES * WORD_BYTES].cast("q")
        records = words[words[RECORDS_OFFSET_WORD] // WORD_BYTES :]
        columns = (records[index :: WORDS_PER_RECORD * SAMPLING_INTERVAL] for index in [0, 1, 3])
        for issue_ns, acknowledge_ns, flags in zip(*columns):
            if issue_ns and acknowledge_ns and not flags & KIND_MASK:
                second = (issue_ns + words[REALTIME_OFFSET_WORD]) // 10**9
                histograms[second][get_bucket(acknowledge_ns - issue_ns)] += SAMPLING_INTERVAL
    return histograms
