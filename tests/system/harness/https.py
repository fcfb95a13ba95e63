"""HTTPS access to the appliances of a cluster, and credentials for it."""

import contextlib
import dataclasses
import http.client
import json
import shutil
import ssl
from pathlib import Path

import nbd  # type: ignore[import]

from .cluster import Cluster
from .commands import COMMAND_TIMEOUT_SECONDS, Json, run_tidemark


@dataclasses.dataclass
class HttpResponse:
    status: int
    text: str

    def parse_json(self) -> Json:
        document: Json = json.loads(self.text)
        return document


def get_credentials_directory(cluster: Cluster) -> Path:
    return cluster.directory / "credentials"


def issue_certificate(cluster: Cluster, role: str, name: str, **options: object) -> Json:
    """Returns the paths `authority`, `certificate` and `key`. By default, a node's own files are replaced."""
    directory = get_credentials_directory(cluster)
    defaults = {"authority_dir": directory, "output_dir": directory}
    return run_tidemark("certificate", "issue", role, name, binary_path=None, **(defaults | options))


def write_client_config(cluster: Cluster, credentials: Json) -> Path:
    """Returns a copy of the cluster's client configuration that presents `credentials`."""
    text = cluster.config_path.read_text()
    for key, suffix in [("certificate", "crt"), ("key", "key")]:
        text = text.replace(str(get_credentials_directory(cluster) / f"admin.{suffix}"), credentials[key])
    path = Path(credentials["key"]).with_suffix(".toml")
    path.write_text(text)
    return path


def connect_nbd_with_tls(nbd_uri: str, credentials: Json, stops_at_options: bool = False) -> nbd.NBD:
    directory = Path(credentials["key"]).with_suffix(".nbd")
    directory.mkdir(exist_ok=True)
    for key, name in [("authority", "ca-cert"), ("certificate", "client-cert"), ("key", "client-key")]:
        shutil.copy(credentials[key], directory / f"{name}.pem")
    handle = nbd.NBD()
    handle.set_tls_certificates(str(directory))
    handle.set_tls_verify_peer(False)  # A Unix socket has no host name.
    handle.set_opt_mode(stops_at_options)
    handle.connect_uri(nbd_uri.replace("nbd", "nbds", 1))
    return handle


def open_connection(cluster: Cluster, credentials: Json | None, node: str = "recovery0") -> http.client.HTTPSConnection:
    """Verifies the appliance's certificate like any HTTPS client. It connects at the first request."""
    context = ssl.create_default_context(cafile=get_credentials_directory(cluster) / "authority.crt")
    if credentials:
        context.load_cert_chain(credentials["certificate"], credentials["key"])
    address = cluster.get_node(node)["api_address"]
    return http.client.HTTPSConnection(address, context=context, timeout=COMMAND_TIMEOUT_SECONDS)


def send_request(
    cluster: Cluster,
    credentials: Json | None,
    method: str,
    target: str,
    body: object = None,
    node: str = "recovery0",
    headers: dict[str, str] | None = None,
) -> HttpResponse:
    """A TLS refusal raises OSError."""
    connection = open_connection(cluster, credentials, node)
    try:
        connection.request(method, target, None if body is None else json.dumps(body), headers or {})
        response = connection.getresponse()
        return HttpResponse(response.status, response.read().decode())
    finally:
        connection.close()


def start_session(cluster: Cluster, credentials: Json, read_only: bool = False) -> dict[str, str]:
    """Returns the headers of a browser that has opened a dashboard link."""
    url = send_request(cluster, credentials, "POST", "/v1/login-links", {"read_only": read_only}).parse_json()["url"]
    origin, query = url.split("/login")
    with contextlib.closing(open_connection(cluster, None)) as connection:
        connection.request("GET", "/login" + query)
        headers = connection.getresponse().headers
    key = headers["Location"].partition("=")[2]
    return {"Cookie": headers["Set-Cookie"].partition(";")[0], "Tidemark-Session-Key": key, "Origin": origin}
