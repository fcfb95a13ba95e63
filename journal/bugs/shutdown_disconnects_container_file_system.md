# A shutdown disconnected a container's device

Found by an independent model tester (`shutdown_disconnects_container_file_system.py`).

## Symptom

The container's last write failed, and its file system needed recovery.

## Cause

The script looked only at the mounts of its own namespace, and then forced the detach.

## Fix

It repeats a plain `detach`, which notices every user, for up to five minutes.

## Test

`test_device_guards.py`.

## Cost

A shutdown also waits for a program that keeps a device open.
