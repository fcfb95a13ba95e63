"""Generating and installing again undoes no revocation, renewal or added volume."""

import re
import shutil
import subprocess
import tomllib

import pytest

from harness import CommandError, get_binary_path, run_command, run_tidemark
from harness.generated_deployment import format_appliance, generate_files

INVENTORY = (
    'admins = ["admin", "alice"]\n[[host]]\nname = "db1"\nvolume = [{name = "data", path = "/srv/data.raw"}]\n'
    + format_appliance("s0", "source", "192.0.2.1")
    + format_appliance("r0", "recovery", "192.0.2.2")
)
ADDED_APPLIANCE = format_appliance("s1", "source", "192.0.2.3", has_etcd=False)


class Deployment:
    """Runs install.sh with each machine's system directories below `directory`, and without services or users."""

    def __init__(self, directory):
        self.directory = directory
        self.output_directory = directory / "output"
        self.authority_directory = self.output_directory / "authority"
        generate_files(directory, INVENTORY)

    def install_machine(self, name):
        """Returns the machine's /etc."""
        root = self.directory / name
        (root / "etc/tidemark").mkdir(parents=True, exist_ok=True)
        (root / "etc/default").mkdir(exist_ok=True)
        script_path = self.output_directory / "machines" / name / "install.sh"
        script = re.sub(r"/(etc|var/lib)/", rf"{root}/\1/", re.sub(r"-o \w+ -g \w+ ", "", script_path.read_text()))
        script = script.replace('700 "$data_directory"', f'700 "{root}$data_directory"')
        functions = f'systemctl() {{ :; }}; udevadm() {{ :; }}; tidemark() {{ {get_binary_path("tidemark")} "$@"; }}\n'
        self.install_output = run_command("sh", "-c", functions + script, script_path)
        return root / "etc"

    def revoke_certificate(self, name):
        path = self.output_directory / f"people/{name}/tls/{name}.crt"
        run_tidemark("certificate", "revoke", path, authority_dir=self.authority_directory)


@pytest.fixture
def deployment(scratch_directory):
    return Deployment(scratch_directory)


def test_revocation_survives_old_and_new_generated_files(deployment):
    installed_path = deployment.install_machine("s0") / "tidemark/tls/authority.crt"
    deployment.revoke_certificate("alice")
    shutil.copy(deployment.authority_directory / "authority.crt", installed_path)
    expected_text = installed_path.read_text()
    deployment.install_machine("s0")
    assert installed_path.read_text() == expected_text

    report = generate_files(deployment.directory, INVENTORY + ADDED_APPLIANCE)
    assert "s0" in report["changed"] and "alice.crt is revoked" in report["warnings"][0]
    for name in ["s0", "s1", "db1"]:
        assert (deployment.install_machine(name) / "tidemark/tls/authority.crt").read_text() == expected_text


@pytest.mark.parametrize("has_record_of_generation", [True, False])
def test_renewed_certificate_and_added_volume_stay(deployment, has_record_of_generation):
    directory = deployment.install_machine("db1") / "tidemark"
    options = {"authority_dir": deployment.authority_directory, "output_dir": directory / "tls", "validity": "800d"}
    run_tidemark("certificate", "issue", "splitter", "db1", **options)
    renewed_files = {path: path.read_text() for path in (directory / "tls").iterdir()}
    config_path = directory / "splitter.toml"
    added_text = '[[volume]]\nname = "wal"\npath = "/srv/wal.raw"\n'
    config_path.write_text("defer_writes = false\n" + config_path.read_text() + added_text)
    if not has_record_of_generation:
        (directory / "splitter.toml.generated").unlink(missing_ok=True)

    inventory = INVENTORY.replace('.raw"}]', '.raw"}, {name = "logs", path = "/srv/logs.raw"}]')
    generate_files(deployment.directory, inventory + ADDED_APPLIANCE)
    deployment.install_machine("db1")
    config = tomllib.loads(config_path.read_text())
    assert [volume["name"] for volume in config["volume"]] == ["data", "wal", "logs"]
    assert config["defer_writes"] is False and len(config["appliances"]) == 2
    assert {path: path.read_text() for path in renewed_files} == renewed_files
    assert run_tidemark("splitter", config=config_path, check=True)["ok"]


def test_archive_files_reach_recovery_appliances_and_rotated_keys_stay(deployment):
    inventory = "archive = true\n" + INVENTORY
    assert "outside both sites" in str(generate_files(deployment.directory, inventory))
    assert not (deployment.install_machine("s0") / "tidemark/archive.key").exists()
    directory = deployment.install_machine("r0") / "tidemark"
    config = tomllib.loads((directory / "appliance.toml").read_text())
    key_path, settings_path = directory / config["archive_key_file"], directory / config["s3_settings_file"]
    assert key_path.stat().st_mode & 0o77 == settings_path.stat().st_mode & 0o77 == 0
    rotated_text = key_path.read_text() + "ab" * 32 + "\n"
    key_path.write_text(rotated_text)
    (deployment.output_directory / "archive/s3.toml").write_text('region = "eu-west-1"\n')
    generate_files(deployment.directory, inventory)
    deployment.install_machine("r0")
    assert key_path.read_text() == rotated_text and "eu-west-1" in settings_path.read_text()

    (deployment.output_directory / "archive/archive.key").unlink()
    with pytest.raises(CommandError, match="put it back"):
        generate_files(deployment.directory, inventory)


def test_installation_names_a_change_that_needs_a_restart(deployment):
    deployment.install_machine("db1")
    generate_files(deployment.directory, INVENTORY.replace("/srv/data.raw", "/srv/moved.raw"))
    deployment.install_machine("db1")
    assert "has a new path, which takes effect when the daemon is restarted" in deployment.install_output


@pytest.mark.parametrize("case", ["generated_again", "not_generated_again", "moved_authority", "copied_certificate"])
def test_new_authority_issues_no_certificate_to_a_revoked_holder(deployment, case):
    path, authority_directory = (
        deployment.output_directory / "people/alice/tls/alice.crt",
        deployment.authority_directory,
    )
    if case == "moved_authority":
        authority_directory = shutil.move(authority_directory, deployment.directory)
    if case == "copied_certificate":
        path = shutil.copy(path, deployment.directory)
    run_tidemark("certificate", "revoke", path, authority_dir=authority_directory)
    if case == "generated_again":
        generate_files(deployment.directory, INVENTORY)
    shutil.rmtree(authority_directory)
    run_tidemark("certificate", "create-authority", authority_dir=deployment.authority_directory)
    for _ in range(2):
        report = generate_files(deployment.directory, INVENTORY)
        assert "alice" not in report["changed"] and "alice.crt is revoked" in report["warnings"][0]
    (deployment.output_directory / "people/alice/tls/alice.crt").unlink()
    assert generate_files(deployment.directory, INVENTORY)["changed"] == ["alice"]


def test_replacement_of_the_authority_keeps_both_until_the_operator_ends_it(deployment):
    directory = deployment.install_machine("r0")
    new_directory = deployment.directory / "new-authority"
    run_tidemark("certificate", "create-authority", authority_dir=new_directory)
    paths = [directory / "tidemark/tls/authority.crt", directory / "etcd/tls/etcd-authority.crt"]
    for path in paths:
        path.write_text(path.read_text() + (new_directory / path.name).read_text())
    shutil.rmtree(deployment.authority_directory)
    new_directory.rename(deployment.authority_directory)
    assert "r0" in generate_files(deployment.directory, INVENTORY)["changed"]
    deployment.install_machine("r0")
    for path in paths:
        assert path.read_text().count("BEGIN CERTIFICATE") == 2
        shutil.copy(deployment.authority_directory / path.name, path)
    assert run_tidemark("appliance", config=directory / "tidemark/appliance.toml", check=True)["ok"]


@pytest.mark.parametrize(
    "added_text, expected_message",
    [
        (ADDED_APPLIANCE.replace('listen_address = "192.0.2.3"', 'listen_address = "s1.example.com"'), "an IP address"),
        (ADDED_APPLIANCE.replace("192.0.2.3", "192.0.2.300"), "DNS name or IP address"),
        (ADDED_APPLIANCE.replace("192.0.2.3", "192.0.2.1"), "has this address"),
        (ADDED_APPLIANCE + 'data_directory = "/home/tidemark"\n', "hides /home"),
    ],
)
def test_inventory_that_cannot_work_is_refused(deployment, added_text, expected_message):
    with pytest.raises(CommandError, match=expected_message):
        generate_files(deployment.directory, INVENTORY + added_text)


def test_check_refuses_a_state_file_that_cannot_be_created(deployment):
    config_path = deployment.install_machine("db1") / "tidemark/splitter.toml"
    volume_path = deployment.directory / "wal.raw"
    volume_path.write_bytes(bytes(4096))
    with open(config_path, "a") as file:
        file.write(f'[[volume]]\nname = "wal"\npath = "{volume_path}"\nstate_path = "{volume_path}.missing/state"\n')
    with pytest.raises(CommandError, match="cannot create state_path"):
        run_tidemark("splitter", config=config_path, check=True)


def is_revoked(certificate_path, authority_path):
    serial = run_command("openssl", "x509", "-noout", "-serial", "-in", certificate_path).strip().partition("=")[2]
    lists = re.findall("-----BEGIN X509 CRL.*?END X509 CRL-----", authority_path.read_text(), re.S)
    command = ["openssl", "crl", "-noout", "-text"]
    return any(serial in subprocess.check_output(command, input=text, text=True) for text in lists)


def test_certificate_of_a_demoted_admin_is_revoked_and_a_removed_one_is_reported(deployment):
    path = deployment.output_directory / "people/alice/tls/alice.crt"
    admin_path = shutil.copy(path, deployment.directory)
    without_alice = INVENTORY.replace(', "alice"]', "]")
    assert "alice is not in the inventory" in generate_files(deployment.directory, without_alice)["warnings"][0]
    assert "s0" in generate_files(deployment.directory, 'viewers = ["alice"]\n' + without_alice)["changed"]
    authority_path = deployment.install_machine("s0") / "tidemark/tls/authority.crt"
    assert is_revoked(admin_path, authority_path) and not is_revoked(path, authority_path)


def test_certificate_of_an_operator_is_revoked_when_it_loses_groups(deployment):
    paths = []
    for groups in ['"db"', '"*"', '"db", "web"', '"db"']:
        generate_files(deployment.directory, f'{INVENTORY}\n[[operator]]\nname = "drills"\ngroups = [{groups}]\n')
        path = deployment.output_directory / "people/drills/tls/drills.crt"
        paths.append(shutil.copy(path, deployment.directory / f"drills{len(paths)}.crt"))
    authority_path = deployment.install_machine("s0") / "tidemark/tls/authority.crt"
    assert [is_revoked(path, authority_path) for path in paths] == [False, True, True, False]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="only the old authority's key can sign that revocation")
def test_new_authority_revokes_a_certificate_of_the_old_one(deployment):
    directory = deployment.directory / "new-authority"
    run_tidemark("certificate", "create-authority", authority_dir=directory)
    path = deployment.output_directory / "people/alice/tls/alice.crt"
    run_tidemark("certificate", "revoke", path, authority_dir=directory)
    assert is_revoked(path, directory / "authority.crt")


def test_revocation_includes_overwritten_certificates_and_keeps_another_authority_s_list(deployment):
    deployment.revoke_certificate("alice")
    directory = deployment.directory / "new-authority"
    authority_path = directory / "authority.crt"
    run_tidemark("certificate", "create-authority", authority_dir=directory)
    authority_path.write_text(
        authority_path.read_text() + (deployment.authority_directory / "authority.crt").read_text()
    )
    paths = []
    for index in range(3):
        issued = run_tidemark("certificate", "issue", "admin", "bob", authority_dir=directory, output_dir=directory)
        paths.append(shutil.copy(issued["certificate"], deployment.directory / f"bob{index}.crt"))
    run_tidemark("certificate", "revoke", paths[1], authority_dir=directory)
    assert [is_revoked(path, authority_path) for path in paths] == [True, True, False]
    assert is_revoked(deployment.output_directory / "people/alice/tls/alice.crt", authority_path)
