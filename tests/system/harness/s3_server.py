"""A MinIO server on a loopback port."""

import base64
import hashlib
import json
import os
import socket
import subprocess
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

from .commands import get_binary_path
from .waiting import wait_until

SERVER_PATH = get_binary_path("s3-server/bin/minio")
ACCESS_KEY_ID = "test-key"
SECRET_ACCESS_KEY = "test-secret"


class S3Server:
    """Has the buckets "archive" and, with object lock, "locked". Tidemark reaches it with `environment`."""

    def __init__(self, directory: Path) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self._address = f"127.0.0.1:{listener.getsockname()[1]}"
        self._directory = directory
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{self._address}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }

    def __enter__(self) -> "S3Server":
        environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY}
        environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off")
        environment |= {"HOME": str(self._directory), "PATH": os.defpath}
        command = [str(SERVER_PATH), "server", "--quiet", "--address", self._address, str(self._directory / "s3")]
        self._process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: self.send_request("PUT", "archive")[0] == 200, "the S3 server")
            assert self.send_request("PUT", "locked", "x-amz-bucket-object-lock-enabled: true")[0] == 200
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.kill()
        self._process.wait()

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def send_request(self, method: str, target: str, *headers: str, body: bytes = b"") -> tuple[int, bytes]:
        """Uses the server's root credentials. The query of `target` must be sorted."""
        command = ["curl", "--silent", "--request", method, "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--write-out", "%{http_code}", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
        if body:
            command += ["--data-binary", "@-"]
            headers += (f"Content-MD5: {base64.b64encode(hashlib.md5(body).digest()).decode()}",)
        for header in (*headers, "x-amz-content-sha256: UNSIGNED-PAYLOAD"):
            command += ["--header", header]
        output = subprocess.run([*command, f"http://{self._address}/{target}"], input=body, capture_output=True).stdout
        return int(output[-3:]), output[:-3]

    def create_credentials(self, actions: list[str]) -> dict[str, str]:
        """Returns the environment variables of temporary credentials that allow only `actions`."""
        statement = {"Effect": "Allow", "Action": actions, "Resource": ["arn:aws:s3:::*"]}
        policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        command = ["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:sts"]
        command += ["--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}", f"http://{self._address}/"]
        command += ["--data", f"Action=AssumeRole&Version=2011-06-15&Policy={quote(policy)}"]
        reply = ElementTree.fromstring(subprocess.check_output(command))
        names = {
            "ACCESS_KEY_ID": "AccessKeyId",
            "SECRET_ACCESS_KEY": "SecretAccessKey",
            "SESSION_TOKEN": "SessionToken",
        }
        return {f"AWS_{name}": reply.findtext(".//{*}" + element, "") for name, element in names.items()}

    def list_versions(self, bucket: str) -> list[tuple[str, str]]:
        """Returns each key and version."""
        versions = []
        marker = ""
        while True:
            page = ElementTree.fromstring(self.send_request("GET", f"{bucket}?{marker}versions=")[1])
            versions += [
                (entry.findtext("{*}Key", ""), entry.findtext("{*}VersionId", ""))
                for entry in page.findall("{*}Version")
            ]
            if page.findtext("{*}IsTruncated") != "true":
                return versions
            key, version = (
                quote(page.findtext("{*}" + name, ""), safe="") for name in ["NextKeyMarker", "NextVersionIdMarker"]
            )
            marker = f"key-marker={key}&version-id-marker={version}&"
