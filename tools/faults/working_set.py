"""The part of each volume that the loads write and the checks read."""

import random
from dataclasses import dataclass

EXTENT_BYTES = 1 << 20
BLOCK_BYTES = 4096
# A fault makes a check repeat only one part, so a part of every volume must be readable between two faults.
PART_EXTENT_COUNT = 32


@dataclass(frozen=True)
class WorkingSet:
    """The extents of EXTENT_BYTES at `offsets`."""

    offsets: range

    def get_tool_options(self) -> dict[str, object]:
        """Returns the options for tidemark-load and tidemark-check."""
        offsets = self.offsets
        return {"working_set": len(offsets) * EXTENT_BYTES, "stride": offsets.step, "first_offset": offsets.start}

    def list_parts(self) -> list["WorkingSet"]:
        return self._split_extents(PART_EXTENT_COUNT)

    def draw_sample(self, extent_count: int) -> "WorkingSet":
        return random.choice(self._split_extents(extent_count))

    def _split_extents(self, extent_count: int) -> list["WorkingSet"]:
        """Each part spans the whole volume. Adjacent extents stay in one part, because a write may span two."""
        part_count = 1 if self.offsets.step == EXTENT_BYTES else -(-len(self.offsets) // extent_count)
        return [WorkingSet(self.offsets[index::part_count]) for index in range(part_count)]


def create_working_set(volume_bytes: int, size_bytes: int) -> WorkingSet:
    """Spreads `size_bytes`, or the whole volume if that is less, evenly over the volume."""
    extent_count = min(size_bytes, volume_bytes) // EXTENT_BYTES
    if extent_count < 1:
        raise ValueError(f"size_bytes={size_bytes} and volume_bytes={volume_bytes} must be at least {EXTENT_BYTES}")
    # One block less than an even share moves the extents across the boundaries of the product's chunks and regions.
    stride_bytes = max((volume_bytes // extent_count // BLOCK_BYTES - 1) * BLOCK_BYTES, EXTENT_BYTES)
    return WorkingSet(range(0, extent_count * stride_bytes, stride_bytes))
