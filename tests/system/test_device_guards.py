"""No backing device, snapshot or test image passes for an attached device, and none leaves under its users."""

import re

import pytest

from harness import wait_until
from harness.guest_deployment import GuestDeployment, find_missing_guest_support, format_host
from test_attach import IS_FULL_SCALE, assert_script_fails, get_device

pytestmark = [
    pytest.mark.skipif(bool(reason := find_missing_guest_support()), reason=reason or ""),
    pytest.mark.timeout(3600),
]

ARRAY_UUIDS = {"outer": "00000001:00000001:00000001:00000001", "inner": "00000002:00000002:00000002:00000002"}
ARRAY_PATHS = {name: f"/dev/disk/by-id/md-uuid-{uuid}" for name, uuid in ARRAY_UUIDS.items()}
MIRROR_CREATION = "mdadm --create --run --level 1 --raid-devices 2 --assume-clean"
# btrfstune must not find the original, which has the same UUID.
BTRFS_UUID_CHANGE = "unshare --mount sh -c 'mount --bind /dev/null /dev/vde; btrfstune -f -u /dev/vdf'"
LATE_RULE = b'SUBSYSTEM=="block", ENV{ID_SERIAL}=="late", SYMLINK+="disk/by-id/site-late"\n'
NO_SERIAL_RULE = b'SUBSYSTEM=="block", ENV{ID_SERIAL}=="table", ENV{ID_SERIAL}=""\n'
# It writes once the shutdown has unmounted the file system in the host's namespace.
CONTAINER_SCRIPT = b"""
mount --make-rprivate /
trap 'while grep --quiet " /mnt " /proc/1/mounts; do sleep 1; done; sleep 5; echo final >/mnt/file; exit' TERM
touch /run/container.ready
while true; do sleep 1; done
"""


def format_array_creation(name, member_path):
    """Returns commands that create an md array with one member, and a file system with the label `name`."""
    options = f"--run --force --level 1 --raid-devices 1 --uuid {ARRAY_UUIDS[name]}"
    path = f"/dev/md/{name}"
    return f"""mdadm --create {path} {options} {member_path}; udevadm wait --timeout 240 {path}
        mkfs.ext2 -q -L {name} {path}; udevadm settle"""


def format_member_uuid_change(path):
    """Returns commands that swap two words of an md member's own UUID, which keeps the superblock's checksum."""
    first_word = (4096 + 168) // 4
    return f"""dd if={path} of=/run/words bs=4 skip={first_word} count=2
        dd if=/run/words of={path} bs=4 skip=1 seek={first_word}
        dd if=/run/words of={path} bs=4 count=1 seek={first_word + 1} conv=fsync"""


def list_array_members(host):
    """Returns the names of the devices that md holds, also in arrays that wait for further members."""
    return set(re.findall(r"(\w+)\[\d+\]", host.run_script("udevadm settle; cat /proc/mdstat")))


def test_backing_devices_stay_hidden_at_boot_with_an_invalid_configuration(scratch_directory):
    paths = {"lv": "/dev/vg0/data", "pv": "/dev/disk/by-id/virtio-pv-part1", "late": "/dev/disk/by-id/site-late"}
    paths |= {"outer": ARRAY_PATHS["outer"], "member": "/dev/disk/by-id/virtio-member"}
    paths |= {"table": "/dev/disk/by-id/virtio-table"}
    with GuestDeployment(scratch_directory, format_host(paths)) as deployment:
        (host,) = deployment.start_machines(db1=["lv", "pv", "late", "outer", "member", "table", "clone", "former"])
        # udev loads the package's rules before its account exists.
        host.run_script(
            """cat >/etc/udev/rules.d/99-site.rules; dpkg --purge tidemark; userdel tidemark; dpkg --unpack /root/*.deb
            udevadm control --reload; udevadm trigger --settle /dev/vdb; dpkg --configure tidemark""",
            LATE_RULE,
        )
        host.run_script(
            """cat >/etc/udev/rules.d/61-site.rules; udevadm control --reload; disk=/dev/disk/by-id/virtio-table
            echo type=lvm,name=nested | sfdisk --quiet --label gpt $disk; udevadm trigger --settle $disk
            udevadm wait --timeout 240 $disk-part1; vgcreate nested $disk-part1; lvcreate --name db --size 16M nested
            udevadm settle; vgchange --activate n nested""",
            NO_SERIAL_RULE,
        )
        host.run_script(format_array_creation("outer", "/dev/disk/by-id/virtio-outer"))
        host.run_script(format_array_creation("inner", paths["member"]) + "; mdadm --stop /dev/md/inner")
        host.run_script(
            """vgcreate vg0 /dev/disk/by-id/virtio-lv; lvcreate --name data --size 32M vg0
            echo type=lvm | sfdisk --quiet --label gpt /dev/disk/by-id/virtio-pv; udevadm trigger --settle /dev/vd?
            vgcreate inner /dev/disk/by-id/virtio-pv-part1; lvcreate --name db --size 16M inner
            udevadm settle; vgchange --activate n inner; mkfs.ext2 -q -L late /dev/disk/by-id/site-late
            tidemark-guard-devices --deactivate /dev/disk/by-id/virtio-member
            sh /root/install.sh; tidemark attach lv late outer member
            mkfs.ext2 -q -L lv /dev/tidemark/lv; lvcreate --snapshot --name backup --size 32M vg0/data"""
        )
        # A clone that only its partition's record hides, and a former member, whose own UUID no record has.
        host.run_script(
            f"""udevadm wait --timeout 240 /dev/disk/by-label/inner; tidemark-guard-devices; cd /dev/disk/by-id
            dd if=virtio-table of=virtio-clone bs=1M count=2 conv=fsync
            sfdisk --quiet --lock --disk-id virtio-clone $(</proc/sys/kernel/random/uuid)
            flock virtio-former sh -ec 'dd if=virtio-member of=virtio-former bs=1M count=2 conv=fsync
                {format_member_uuid_change("virtio-former")}'"""
        )
        host.run_script(
            """systemctl mask tidemark-free-devices  # It would hide a failure of the initramfs.
            cp /etc/tidemark/splitter.toml /root/valid.toml; echo 'unknown_key = 1' >>/etc/tidemark/splitter.toml"""
        )
        host.use_installed_initramfs()
        host.reboot_machine()
        host.run_script(f"udevadm wait --timeout 240 /dev/vg0/backup {paths['outer']}; udevadm settle")
        assert not re.search("inner|nested", host.run_script("dmsetup ls"))
        assert_script_fails(host, "findfs PARTLABEL=nested", "unable to resolve")
        assert ARRAY_UUIDS["inner"] not in host.run_script("mdadm --detail --scan")
        for label in ["lv", "late", "outer", "inner"]:
            assert_script_fails(host, f"findfs LABEL={label}", "unable to resolve")
        host.run_script(
            """cp /root/valid.toml /etc/tidemark/splitter.toml
            pvscan --cache --activate ay /dev/disk/by-id/virtio-pv-part1; dmsetup info inner-db
            wipefs --all --force --quiet /dev/disk/by-id/virtio-clone-part1
            mdadm --assemble --run /dev/md/inner /dev/disk/by-id/virtio-member; udevadm settle
            systemctl unmask tidemark-free-devices; systemctl restart tidemark-splitter"""
        )
        owner_query = f"stat --dereference --format=%U {paths['table']}"
        wait_until(lambda: host.run_script(owner_query) == "tidemark\n", "the splitter's access to the disk", 300)
        host.run_script("tidemark attach --all")
        for label in ["lv", "late", "outer"]:
            assert host.run_script(f"udevadm settle; findfs LABEL={label}").strip() == get_device(host, label)["device"]

        host.run_script(
            """printf 'label: dos\\nlabel-id: 0x12345678\\n' | sfdisk --quiet --wipe always /dev/tidemark/late
            until [ -e /etc/tidemark/backing-devices/table-12345678 ]; do sleep 1; done"""
        )

        # The attached devices hold an array and a volume group, which a shutdown must stop before it detaches them.
        host.run_script("udevadm wait --timeout 240 /dev/disk/by-label/inner /dev/inner/db; mount LABEL=inner /mnt")
        parents = host.run_script("lsblk --inverse --raw --paths --noheadings --output NAME /dev/disk/by-label/inner")
        assert parents.split()[1:] == [get_device(host, "member")["device"]]
        host.run_script("systemd-run --working-directory /mnt sleep infinity")
        host.reboot_machine()
        shutdown_log = host.run_script("journalctl --boot -1 --unit tidemark-release-devices")
        assert "Stopped" in shutdown_log and "by force" not in shutdown_log


def test_images_stay_hidden_and_devices_leave_only_when_ordered(scratch_directory):
    paths = {name: f"/srv/{name}.raw" for name in ["data", "first", "second", "member"]}
    with GuestDeployment(scratch_directory, format_host(paths)) as deployment:
        (host,) = deployment.start_machines(db1=[])
        host.copy_directory(scratch_directory / "output/people/admin", "/admin")
        host.run_script(
            """truncate -s 16M /srv/{data,member}.raw; truncate -s 128M /srv/{first,second}.raw
            chown tidemark /srv/*.raw; sh /root/install.sh; tidemark attach --all; modprobe btrfs
            echo type=linux | sfdisk --quiet /dev/tidemark/data; udevadm settle
            mkfs.ext4 -q -L data $(realpath /dev/tidemark/data)p1; mkfs.btrfs -q /dev/tidemark/{first,second}"""
        )
        host.run_script(format_array_creation("inner", "/dev/tidemark/member") + "; mdadm --stop /dev/md/inner")
        host.run_script("tidemark detach member")
        deployment.create_group("tidemark group create db db1 --journal-size 256MiB")
        deployment.run_admin_command("tidemark bookmark create db good --timeout 240s")
        image = deployment.run_admin_command("tidemark image open db --at good")["image"]
        attach_image = f"tidemark attach --image {image} --prefix test- --config /admin/client.toml"
        assert_script_fails(
            host, f"{attach_image} >&2", "members of a btrfs.*devices=first,second,test-first,test-second"
        )
        host.run_script("udevadm settle; test ! -e /dev/tidemark/test-first -a ! -e /dev/tidemark/test-second")
        assert ARRAY_UUIDS["inner"] not in host.run_script("mdadm --detail --scan")
        members = host.run_script("mount /dev/tidemark/first /mnt; ls /sys/fs/btrfs/*/devices; umount /mnt").split()
        assert {f"/dev/{name}" for name in members} == {
            get_device(host, name)["device"] for name in ["first", "second"]
        }
        host.run_script(
            """mdadm --assemble --run /dev/md/copy /dev/tidemark/test-member
            dmsetup create copy --table "0 8192 linear $(realpath /dev/tidemark/test-data)p1 0"; udevadm settle"""
        )
        assert host.run_script("findfs LABEL=data").strip() == get_device(host, "data")["device"] + "p1"
        host.run_script(f"tidemark detach data first second; {attach_image}; udevadm settle")
        for label in ["data", "inner"]:
            assert_script_fails(host, f"findfs LABEL={label}", "unable to resolve")
        host.run_script("dmsetup remove --retry copy; mdadm --stop /dev/md/copy")

        deployment.run_admin_command(f"tidemark image close {image} --force")
        wait_until(lambda: get_device(host, "test-data")["state"] == "invalidated", "the idle device's invalidation")

        # The kernel is blocked in sending a write, through a socket that an earlier supervisor has opened.
        host.run_script(
            """tidemark detach --all; tidemark attach first; udevadm settle; systemctl restart tidemark-attach
            tidemark attach first; udevadm settle; systemctl kill --signal STOP tidemark-splitter
            dd if=/dev/zero of=/dev/tidemark/first bs=4M count=1 oflag=direct &
            until grep -q "[1-9]$" /sys/block/$(basename $(realpath /dev/tidemark/first))/inflight; do sleep 1; done
            timeout 240 tidemark detach first --force; if wait $!; then exit 1; fi
            systemctl kill --signal KILL tidemark-splitter"""
        )
        deployment.run_admin_command("tidemark bookmark create db restarted --timeout 240s")
        wait_until(lambda: deployment.run_admin_command("tidemark rollback db --at good --yes"), "the rollback")

        # A shutdown repeats this deactivation while a program still writes to the origin of a snapshot.
        deactivate = "tidemark-guard-devices --deactivate /dev/tidemark/second"
        host.run_script(
            f"""tidemark attach second; wipefs --all --quiet /dev/tidemark/second; vgcreate vg /dev/tidemark/second
            lvcreate --yes --name origin --size 8M vg; lvcreate --yes --snapshot --name backup --size 8M vg/origin
            udevadm settle; {deactivate} </dev/vg/origin; dmsetup info vg-backup; {deactivate}
            tidemark detach second"""
        )

        host.run_script(
            """cat >/run/container; tidemark attach data; udevadm wait --timeout 120 /dev/disk/by-label/data
            mount LABEL=data /mnt; systemd-run --property TimeoutStopSec=4min unshare --mount bash /run/container
            until [ -e /run/container.ready ]; do sleep 1; done""",
            CONTAINER_SCRIPT,
        )
        host.reboot_machine()
        host.run_script("udevadm wait --timeout 240 /dev/disk/by-label/data")
        assert "needs_recovery" not in host.run_script("dumpe2fs -h /dev/disk/by-label/data")
        assert host.run_script("mount LABEL=data /mnt; cat /mnt/file") == "final\n"


def test_images_of_layered_volumes_and_unrelated_disks_are_not_confused(scratch_directory):
    paths = {name: f"/srv/{name}.raw" for name in ["pv", "parts", "member"]} | {"disk": "/srv/link"}
    with GuestDeployment(scratch_directory, format_host(paths)) as deployment:
        (host,) = deployment.start_machines(db1=["disk", "other"])
        host.copy_directory(scratch_directory / "output/people/admin", "/admin")
        # A backing device, whose path is a link outside /dev, shares only its partition table's UUID with another disk.
        host.run_script(
            """cd /dev/disk/by-id; ln -s $PWD/virtio-disk /srv/link
            for disk in virtio-{disk,other}; do printf 'label-id: 0x12345678\\n,\\n' | sfdisk --quiet --lock $disk; done
            udevadm settle; for name in disk other; do mkfs.ext2 -q -L $name virtio-$name-part1 1M; done
            truncate -s 80M /srv/{pv,parts}.raw; truncate -s 16M /srv/member.raw; chown tidemark /srv/*.raw
            loop=$(losetup --find --show --sector-size 4096 /srv/parts.raw)
            printf ',32M\\n,32M\\n' | sfdisk --quiet --no-tell-kernel --label gpt $loop; losetup --detach $loop
            sh /root/install.sh; tidemark-guard-devices; udevadm settle"""
        )
        assert "device-disk" in host.run_script("ls /etc/tidemark/backing-devices").split()
        assert host.run_script("findfs LABEL=other") == "/dev/vdc1\n"
        host.run_script("dd if=/dev/vdb1 of=/dev/vdc1 bs=1M count=1 conv=fsync; udevadm trigger --settle /dev/vdc1")
        assert_script_fails(host, "findfs LABEL=disk", "unable to resolve")
        # Both partitions become the members of a stopped mirror.
        host.run_script(
            """modprobe raid1; truncate -s 8M /tmp/member{0,1}
            loops=($(losetup --find --show /tmp/member0) $(losetup --find --show /tmp/member1))
            mdadm --create /dev/md9 --run --level 1 --raid-devices 2 --assume-clean ${loops[@]}; udevadm settle
            mdadm --stop /dev/md9; losetup --detach ${loops[@]}
            dd if=/tmp/member0 of=/dev/vdb1 bs=1M count=1 conv=fsync; blockdev --flushbufs /dev/vdb
            udevadm settle; tidemark-guard-devices
            dd if=/tmp/member1 of=/dev/vdc1 bs=1M count=1 conv=fsync; udevadm trigger --settle /dev/vdc1"""
        )
        assert list_array_members(host) == set()
        host.run_script("tidemark attach disk")
        wait_until(lambda: "vdc1" in list_array_members(host), "the unprotected member")
        assert "ID_FS_TYPE=linux_raid_member" in host.run_script("udevadm info /dev/vdc1")
        host.run_script("udevadm settle; mdadm --stop --scan; tidemark detach disk")

        host.run_script(
            """tidemark attach pv parts member; modprobe btrfs; vgcreate vg /dev/tidemark/pv
            for name in first second; do lvcreate --name $name --size 32M vg; done
            test $(blockdev --getss /dev/tidemark/parts) = 4096; udevadm settle
            mkfs.btrfs -q --mixed /dev/vg/{first,second}; mkfs.btrfs -q --mixed $(realpath /dev/tidemark/parts)p?"""
        )
        # The other disk becomes a clone of a partition's table entry alone.
        partition = host.run_script("realpath /dev/tidemark/parts").strip() + "p1"
        uuid = host.run_script(f"udevadm settle; lsblk --noheadings --output PARTUUID {partition}").strip()
        host.run_script(
            f"""mdadm --stop --scan; wipefs --all --quiet /dev/vdc1; udevadm settle
            echo uuid={uuid} | sfdisk --quiet --lock --label gpt /dev/vdc; udevadm trigger --settle /dev/vdc1"""
        )
        assert host.run_script(f"realpath /dev/disk/by-partuuid/{uuid}").strip() == partition
        host.run_script(format_array_creation("inner", "/dev/tidemark/member") + "; mdadm --stop /dev/md/inner")
        # udev can miss the end of mkfs. It gets to know the logical volumes' file system, and not the partitions'.
        host.run_script(
            """tidemark detach member; udevadm trigger --settle /dev/vg/*
            cd /sys/block/$(basename $(realpath /dev/tidemark/parts))
            for number in $(cat nbd*/dev); do sed --in-place /ID_FS_/d /run/udev/data/b$number; done"""
        )
        deployment.create_group("tidemark group create db db1:pv db1:parts db1:member --journal-size 256MiB")
        deployment.run_admin_command("tidemark bookmark create db good --timeout 240s")
        images = {prefix: deployment.run_admin_command("tidemark image open db --at good")["image"] for prefix in "ab"}

        def format_attach(prefix, names):
            return (
                f"tidemark attach {names} --image {images[prefix]} --prefix {prefix}- --config /admin/client.toml >&2"
            )

        def format_activation(prefix):
            """Maps the logical volumes as LVM would, which refuses a duplicate of a physical volume."""
            return f"""for index in 0 1; do dmsetup create {prefix}$index \\
                --table "0 65536 linear $(realpath /dev/tidemark/{prefix}-pv) $((2048 + index * 65536))"; done"""

        assert_script_fails(host, format_attach("a", "parts"), "members of a btrfs.*devices=a-parts,parts")
        assert_script_fails(host, format_attach("a", "pv"), "members of a btrfs.*devices=a-pv")

        host.run_script(f"vgchange --activate n vg; {format_attach('a', 'pv member')}")
        assert_script_fails(host, format_attach("b", "member"), "device=a-member is a test image of the same volume")
        host.run_script(format_attach("b", "pv --force"))
        host.run_script(f"{format_activation('a')}; {format_activation('b')}")
        assert get_device(host, "a-pv")["state"] != "invalidated"
        wait_until(lambda: "detach the other image" in get_device(host, "b-pv").get("reason", ""), "the invalidation")
        host.run_script("dmsetup remove --retry b0 b1; tidemark detach b-pv")
        host.run_script("vgchange --activate y --devices $(realpath /dev/tidemark/pv) vg")
        wait_until(lambda: "detach the production" in get_device(host, "a-pv").get("reason", ""), "the invalidation")
        assert_script_fails(host, "mount /dev/mapper/a0 /mnt", "mount: ")
        members = host.run_script("mount /dev/vg/second /mnt; cat /sys/fs/btrfs/*/devices/*/dm/name").split()
        assert sorted(members) == ["vg-first", "vg-second"]

        host.run_script("mdadm --assemble --run /dev/md/inner $(losetup --find --show /dev/tidemark/a-member)")
        assert host.run_script("udevadm settle; udevadm info --query=symlink /dev/md127").split() == []

        # The check must not read the partitioned device `disk` while that waits for the splitter.
        host.run_script("umount /mnt; tidemark detach parts; tidemark attach disk; udevadm settle")
        host.run_script(f"systemctl kill --signal STOP tidemark-splitter; timeout 240 {format_attach('a', 'parts')}")
        assert get_device(host, "disk")["state"] == "connected"
        host.run_script("tidemark detach a-parts; systemctl stop tidemark-splitter")
        wait_until(lambda: get_device(host, "disk")["state"] == "connecting", "the loss of the connection")
        host.run_script(f"timeout 240 {format_attach('a', 'parts')}")


def test_arrays_wait_for_their_attached_members_and_devices_keep_their_identity(scratch_directory):
    paths = {name: f"/dev/disk/by-id/virtio-{name}" for name in ["legacy", "btrfs"]}
    paths |= {"mirror": "/srv/mirror.raw", "native": "/dev/loop0"}
    with GuestDeployment(scratch_directory, format_host(paths)) as deployment:
        (host,) = deployment.start_machines(db1=["peer", "legacy-peer", "legacy", "btrfs", "clone"])
        host.copy_directory(scratch_directory / "output/people/admin", "/admin")
        host.run_script(
            f"""cd /dev/disk/by-id
            {MIRROR_CREATION} /dev/md0 --metadata 0.90 virtio-legacy{{,-peer}}; udevadm settle; mdadm --stop /dev/md0
            truncate -s 128M /srv/mirror.raw; truncate -s 8M /srv/native.raw; chown tidemark /srv/mirror.raw
            modprobe loop; losetup --sector-size 4096 /dev/loop0 /srv/native.raw; mkfs.btrfs -q -L btrfs virtio-btrfs
            echo 1M,4M | sfdisk --quiet --no-tell-kernel /dev/loop0
            mkfs.ext2 -qF -b 4096 -L native -E offset=1048576 /dev/loop0 4M
            systemctl mask mdadm-last-resort@.timer  # In emulation, its 30 s can expire between any two events.
            sh /root/install.sh; tidemark-guard-devices"""
        )
        deployment.create_group("tidemark group create db db1:native --journal-size 256MiB")

        # Each mirror has an unprotected member. The second is on a file, and is created after its volume's first use.
        assert list_array_members(host) == set()
        host.run_script(f"tidemark attach --all; {MIRROR_CREATION} /dev/md1 /dev/tidemark/mirror /dev/vdb")

        def wait_for_complete_mirrors():
            expected_members = {"vdb", "vdc"} | {get_device(host, name)["device"][5:] for name in ["legacy", "mirror"]}
            wait_until(lambda: list_array_members(host) == expected_members, "every member of the mirrors")
            assert host.run_script("cat /proc/mdstat").count("[UU]") == 2

        wait_for_complete_mirrors()
        assert "unprotected_members=vdb" in get_device(host, "mirror")["reason"]
        record_query = "cat /etc/tidemark/backing-devices/array-*"
        wait_until(lambda: paths["mirror"] in host.run_script(record_query), "the record of the new mirror", 300)
        host.run_script(
            """udevadm settle; mdadm --stop --scan; tidemark detach legacy mirror; tidemark-guard-devices
            udevadm trigger --action add /dev/vd[b-z]"""
        )
        assert list_array_members(host) == set()
        host.run_script("tidemark attach legacy mirror")
        wait_for_complete_mirrors()

        # A mirror no longer waits once it has run without an attached member.
        host.run_script(
            """mdadm --stop --scan; tidemark detach legacy mirror; mdadm --assemble --run /dev/md1 /dev/vdb
            udevadm settle; tidemark-guard-devices; udevadm settle
            mdadm --stop --scan; udevadm trigger --action add /dev/vd[b-z]"""
        )
        assert list_array_members(host) == {"vdb"}

        clone_update = "udevadm trigger --settle /dev/vdf; udevadm info /dev/vdf"
        cloning = "dd if=/dev/vde of=/dev/vdf bs=1M conv=sparse,fsync"
        assert "ID_FS_TYPE=tidemark_member" in host.run_script(f"tidemark detach btrfs; {cloning}; {clone_update}")
        assert "ID_FS_TYPE=btrfs" in host.run_script(f"{BTRFS_UUID_CHANGE}; {clone_update}")

        partition = get_device(host, "native")["device"] + "p1"
        assert host.run_script("findfs LABEL=native").strip() == partition
        host.run_script(
            f"dmsetup create linear --table '0 8192 linear {partition} 0'; udevadm trigger --settle {partition}"
        )
        host.run_script("dmsetup create snapshot --table '0 8192 snapshot /dev/mapper/linear /dev/vdf N 8'")
        assert host.run_script("udevadm settle; findfs LABEL=native") == "/dev/mapper/linear\n"

        image = deployment.run_admin_command("tidemark image open db --at latest")["image"]
        host.run_script(f"tidemark attach --image {image} --prefix test- --config /admin/client.toml")
        assert host.run_script("e2label $(realpath /dev/tidemark/test-native)p1") == "native\n"


@pytest.mark.skipif(not IS_FULL_SCALE, reason="it boots a guest for a known issue")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="md prefers the newer, unprotected member")
def test_rollback_of_one_member_restores_a_mirror(scratch_directory):
    with GuestDeployment(scratch_directory, format_host({"mirror": "/srv/mirror.raw"})) as deployment:
        (host,) = deployment.start_machines(db1=["peer"])
        host.run_script("truncate -s 128M /srv/mirror.raw; chown tidemark /srv/mirror.raw; sh /root/install.sh")
        deployment.create_group("tidemark group create db db1 --journal-size 256MiB")
        members = "/dev/tidemark/mirror /dev/disk/by-id/virtio-peer"
        stop = "udevadm settle; mdadm --stop --scan; udevadm settle"
        assembly = f"{stop}; mdadm --assemble --run /dev/md0 {members}"
        host.run_script(f"tidemark attach mirror; {MIRROR_CREATION} /dev/md0 {members}")
        host.run_script(f"echo old | dd of=/dev/md0 conv=fsync; {stop}")
        deployment.run_admin_command("tidemark bookmark create db good --timeout 240s")
        host.run_script(f"{assembly}; for _ in 1 2 3; do echo new | dd of=/dev/md0 conv=fsync; {assembly}; done")
        host.run_script(f"{stop}; tidemark detach mirror")
        deployment.run_admin_command("tidemark rollback db --at good --yes")
        host.run_script(f"tidemark attach mirror; {assembly}")
        if (content := host.run_script("head --bytes 3 /dev/md0")) != "old":
            pytest.fail(f"the mirror has content={content} after the rollback")
