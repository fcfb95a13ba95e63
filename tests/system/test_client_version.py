"""An appliance of another version may not know an argument that the client adds."""

import http.server
import json
import re
import ssl
import threading

import pytest

from harness import CommandError, run_tidemark
from harness.https import get_credentials_directory


class OldApplianceHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_json(self, status, value):
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.send_json(200, {"version": "0.3.0", "revision": 1})

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_json(400, {"error": {"code": "invalid_argument", "message": "unknown argument"}})


def test_refused_argument_names_both_versions(cluster):
    directory = get_credentials_directory(cluster)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "recovery0.crt", directory / "recovery0.key")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), OldApplianceHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config_path = cluster.directory / "old.toml"
        config_path.write_text(
            re.sub(r"127[.\d]+:\d+", f"127.0.0.1:{server.server_port}", cluster.config_path.read_text())
        )
        with pytest.raises(CommandError, match="this client has version=.* and the appliance has version=0.3.0"):
            run_tidemark("group", "pause", "group0", config=config_path)
        server.shutdown()
