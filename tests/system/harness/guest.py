"""Emulated Debian machines, for the tests that need the kernel's NBD driver, udev and systemd."""

import base64
import json
import select
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Sequence

from .commands import REPOSITORY_DIRECTORY, CommandError, get_binary_path, run_command
from .waiting import wait_until

GUEST_TIMEOUT_SECONDS = 600
CONSOLE_TAIL_LINE_COUNT = 20
# With several vCPU threads, QEMU 7.2 can hang whenever the kernel patches its own code.
# See journal/bugs/guest_hangs_during_boot.md.
VCPU_COUNT = 1
BOOT_SILENCE_TIMEOUT_SECONDS = 90
INITRAMFS_INPUT_PATH = "/boot/initramfs-inputs.tar"
INITRAMFS_STUB = f"""#!/bin/sh -e
[ "$*" = "-u -k all" ]
cd /; tar --create --file {INITRAMFS_INPUT_PATH} --ignore-failed-read etc/tidemark/backing-devices etc/udev \\
    usr/lib/udev/tidemark* usr/lib/udev/rules.d/*tidemark* usr/share/initramfs-tools/hooks
"""
KERNEL_ARGUMENTS = (
    "root=/dev/vda rw console=ttyS0 panic=-1 mitigations=off no_timer_check cryptomgr.notests loglevel=7 "
    "systemd.show_status=1 systemd.mask=serial-getty@ttyS0.service systemd.mask=timers.target "
    "systemd.default_timeout_start_sec=300"
)


def build_guest_image() -> Path:
    directory = get_binary_path("guest")
    run_command(REPOSITORY_DIRECTORY / "scripts" / "build-guest", directory, timeout_seconds=1800)
    return directory


def build_guest_variant(
    name: str, edit_packages: Callable[[str], str], edit_script: Callable[[str], str] = str
) -> Path:
    """Builds a further image from an edited package list and script. The script reads the list beside itself."""
    directory, script_directory = get_binary_path(f"guest-{name}"), REPOSITORY_DIRECTORY / "scripts"
    directory.mkdir(exist_ok=True)
    for file_name, edit_text in [("guest-packages.txt", edit_packages), ("build-guest", edit_script)]:
        (directory / file_name).write_text(edit_text((script_directory / file_name).read_text()))
    run_command("bash", directory / "build-guest", directory, timeout_seconds=1800)
    return directory


def build_guest_image_with_kernel(version: str) -> Path:
    """Builds an image with another of Debian's kernels. The minimal initramfs cannot load its compressed modules."""
    return build_guest_variant(
        version,
        lambda packages: packages.replace("linux-image-", f"linux-image-{version}-"),
        lambda script: script.replace("mv root/initrd ", "cp root/boot/initrd.img-* "),
    )


class Guest:
    """A virtual machine whose disks persist across boots. As a context manager, it loses power on exit.

    Each of `disk_names` is an empty disk at /dev/disk/by-id/virtio-NAME. The machine reaches the network in which
    `command_prefix` runs a command.
    """

    def __init__(
        self, directory: Path, command_prefix: Sequence[str], disk_names: Sequence[str], memory_mib: int
    ) -> None:
        self._directory = directory
        self._command_prefix = command_prefix
        self._disk_names = disk_names
        self._memory_mib = memory_mib
        self._has_run_script = False
        self._image_directory = build_guest_image()
        self._initramfs_path = self._image_directory / "initrd.img"
        self.console_path = directory / "logs" / "console.log"
        self.console_path.parent.mkdir(parents=True)
        self.console_path.touch()
        base_path = self._image_directory / "root.raw"
        run_command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base_path, directory / "root.qcow2")
        for name in disk_names:
            run_command("qemu-img", "create", "-f", "qcow2", directory / f"{name}.qcow2", "128M")

    def __enter__(self) -> "Guest":
        self.power_on()
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        try:
            if exception_type and self._process.poll() is None and self._is_agent_ready:
                print(self.run_script("journalctl --boot --lines 100 --no-hostname; tidemark device list || true"))
        finally:
            self.cut_power()

    def power_on(self) -> None:
        """Returns at once. The first command waits for the boot."""
        self._boot_console_offset = self.console_path.stat().st_size
        agent_socket, emulator_socket = socket.socketpair()
        # The guest's timeouts run in real time, so its vCPU takes precedence over the processes of other tests.
        command = [*self._command_prefix, "nice", "--adjustment=-10", "qemu-system-x86_64", "-append", KERNEL_ARGUMENTS]
        command += ["-kernel", f"{self._image_directory}/vmlinuz", "-initrd", str(self._initramfs_path)]
        command += f"""-accel tcg -cpu Westmere -smp {VCPU_COUNT} -m {self._memory_mib} -nodefaults -display none
            -no-reboot -nic user,model=virtio,ipv6=off -device virtio-rng -device virtio-serial
            -chardev file,id=console,path=logs/console.log,append=on -serial chardev:console
            -chardev socket,id=agent,fd={emulator_socket.fileno()}
            -device virtserialport,chardev=agent,name=org.qemu.guest_agent.0""".split()
        for name in ["root", *self._disk_names]:
            command += ["-drive", f"if=none,id={name},file={name}.qcow2,discard=unmap"]
            command += ["-device", f"virtio-blk,drive={name},serial={name}"]
        with agent_socket, emulator_socket:
            self._process = subprocess.Popen(
                command, cwd=self._directory, stdin=subprocess.DEVNULL, pass_fds=[emulator_socket.fileno()]
            )
            agent_socket.settimeout(GUEST_TIMEOUT_SECONDS)
            self._agent = agent_socket.makefile("rw")
            self._agent_poller = select.poll()
            self._agent_poller.register(agent_socket, select.POLLIN)
        self._is_agent_ready = False

    def cut_power(self) -> None:
        self._process.kill()
        self._process.wait()
        self._agent.close()

    def reboot_machine(self) -> None:
        """Shuts down in order, and boots again."""
        self._wait_for_agent()
        self._send_agent_request("guest-exec", path="systemctl", arg=["poweroff"])
        self._process.wait(GUEST_TIMEOUT_SECONDS)
        self._agent.close()
        self.power_on()

    def use_installed_initramfs(self) -> None:
        """From the next boot on, replaces the minimal initramfs with the result of the last `update-initramfs`.

        That starts thousands of programs, so the guest only saves its inputs, and it runs natively in a chroot."""
        archive = base64.b64decode(self.run_script(f"base64 --wrap 0 {INITRAMFS_INPUT_PATH}"))
        self._initramfs_path = self._directory / "initrd.img"
        with tempfile.TemporaryDirectory(dir=self._directory) as root:
            run_command("debugfs", "-R", f"rdump / {root}", self._image_directory / "root.raw")
            subprocess.run(["tar", "--extract", "--directory", root], input=archive, check=True)
            run_command(
                "chroot", root, "/usr/sbin/update-initramfs", "-u", "-k", "all", timeout_seconds=GUEST_TIMEOUT_SECONDS
            )
            (path,) = Path(root).glob("boot/initrd.img-*")
            path.rename(self._initramfs_path)

    def run_script(
        self, script: str, standard_input: bytes = b"\n", timeout_seconds: float = GUEST_TIMEOUT_SECONDS
    ) -> str:
        """Runs a bash script as root. Returns its standard output, or raises CommandError at its first failure."""
        print(f"{time.strftime('%T')} {self._directory.name}# {script[:200]}", file=sys.stderr)
        self._wait_for_agent()
        self._has_run_script = True
        arguments = ["-e", "-o", "pipefail", "-c", script]
        options = {"input-data": base64.b64encode(standard_input).decode(), "capture-output": True}
        process_id = self._call_agent("guest-exec", path="bash", arg=arguments, **options)["pid"]

        start_time = time.monotonic()

        def get_final_status() -> Any:
            time.sleep(min((time.monotonic() - start_time) / 10, 1))  # Each query costs the guest 15 ms of CPU time.
            status = self._call_agent("guest-exec-status", pid=process_id)
            return status if status["exited"] else None

        status: Any = wait_until(get_final_status, f"the guest's script={script!r}", timeout_seconds)
        output, errors = (base64.b64decode(status.get(key, "")).decode() for key in ["out-data", "err-data"])
        if status.get("exitcode") != 0:
            raise CommandError(subprocess.CompletedProcess([script], status.get("exitcode", -1), output, errors))
        return output

    def install_package(self, package_path: Path) -> None:
        guest_path = f"/root/{package_path.name}"
        self.run_script(f"cat >{guest_path}; dpkg --install {guest_path}", package_path.read_bytes())
        self.run_script("install /dev/stdin /usr/local/sbin/update-initramfs", INITRAMFS_STUB.encode())

    def copy_directory(self, source_directory: Path, guest_directory: str) -> None:
        archive = subprocess.check_output(["tar", "--create", "--directory", source_directory, "."])
        self.run_script(f"mkdir -p {guest_directory}; tar --extract --touch --directory {guest_directory}", archive)

    def _wait_for_agent(self) -> None:
        """Distinguishes a failed boot from a failed request, and sends no payload before the agent reads its port."""
        if self._is_agent_ready:
            return
        self._send_agent_request("guest-ping")
        if self._detect_early_boot_hang():
            print(f"guest={self._directory.name} hangs in its boot; restarting it", file=sys.stderr)
            self.cut_power()
            self.power_on()
            self._send_agent_request("guest-ping")
        self._read_agent_response("guest-ping")

    def _detect_early_boot_hang(self) -> bool:
        """Waits for the agent or a silent console. Returns True only if no Tidemark code can have run in this boot."""
        previous_output = None
        while not self._agent_poller.poll(BOOT_SILENCE_TIMEOUT_SECONDS * 1000):
            output = self.console_path.read_bytes()[self._boot_console_offset :]
            if output == previous_output:
                return not self._has_run_script or b"as init process" not in output
            previous_output = output
        return False

    def _send_agent_request(self, command: str, **arguments: object) -> None:
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._agent, flush=True)

    def _call_agent(self, command: str, **arguments: object) -> Any:
        self._is_agent_ready = False
        self._send_agent_request(command, **arguments)
        return self._read_agent_response(command)

    def _read_agent_response(self, command: str) -> Any:
        try:
            response = json.loads(self._agent.readline())
        except (OSError, json.JSONDecodeError) as error:
            console_lines = self.console_path.read_text(errors="replace").splitlines()[-CONSOLE_TAIL_LINE_COUNT:]
            raise RuntimeError(
                f"no response to the guest agent's command={command}: {error!r}; "
                f"emulator_exit_status={self._process.poll()}; console:\n" + "\n".join(console_lines)
            ) from None
        self._is_agent_ready = True
        if "error" in response:
            raise RuntimeError(f"the guest agent's command={command} failed: {response['error']}")
        return response["return"]
