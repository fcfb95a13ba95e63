"""A loopback proxy that gives MinIO the behaviour that Amazon S3's API reference describes."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable
from urllib.parse import unquote, urlsplit

Response = tuple[int, list[tuple[str, str]], bytes]
# Takes the method, the decoded path and query, and the server's response.
ResponseFilter = Callable[[str, str, Response], Response]


def make_error_response(status: int, code: str) -> Response:
    return status, [], f"<Error><Code>{code}</Code></Error>".encode()


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "S3Proxy"

    def serve_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.closing(http.client.HTTPConnection(self.server.upstream_address, timeout=60)) as connection:
            request_headers = {name: value for name, value in self.headers.items() if name.lower() != "expect"}
            connection.request(self.command, self.path, body, request_headers)
            reply = connection.getresponse()
            response = (reply.status, reply.getheaders(), reply.read())
        is_object_read = self.command in ("GET", "HEAD") and urlsplit(self.path).path.count("/") > 1
        if is_object_read and ("versionId=" not in self.path or reply.status == 404):
            response = make_error_response(403, "AccessDenied")
        status, headers, body = self.server.filter_response(self.command, unquote(self.path), response)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_DELETE = serve_request


class S3Proxy(http.server.ThreadingHTTPServer):
    """The client lacks s3:GetObject and s3:ListBucket, so a read without a version or of a missing one gets 403."""

    def __init__(self, upstream_url: str) -> None:
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.upstream_address = urlsplit(upstream_url).netloc
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.filter_response: ResponseFilter = lambda method, target, response: response

    def __enter__(self) -> "S3Proxy":
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *arguments: object) -> None:
        """Killed clients reset their connections."""

    def replace_response_once(
        self, method: str, target_part: str, replace_response: Callable[[Response], Response]
    ) -> threading.Event:
        """The result is set once a matching request has had its response replaced."""
        replaced = threading.Event()

        def filter_response(request_method: str, target: str, response: Response) -> Response:
            if replaced.is_set() or request_method != method or target_part not in target:
                return response
            replaced.set()
            return replace_response(response)

        self.filter_response = filter_response
        return replaced
