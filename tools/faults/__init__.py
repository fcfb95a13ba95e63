"""Checks the promises of docs/promises.md on real processes under faults, using only the CLI and NBD."""
