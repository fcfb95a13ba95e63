"""A loopback proxy that delays each HTTP request, as the distance to an object store does."""

import contextlib
import fcntl
import os
import socket
import socketserver
import threading
import time
import urllib.parse

METHODS = (b"GET /", b"PUT /", b"HEAD /", b"DELETE /")
CHUNK_BYTES = 1 << 20


def forward_responses(server: socket.socket, client: socket.socket) -> None:
    """Copies in the kernel, so that the proxy does not limit the bandwidth."""
    splice = os.splice  # type: ignore[attr-defined]
    reader, writer = os.pipe()
    with contextlib.suppress(OSError):
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, CHUNK_BYTES)
        while byte_count := splice(server.fileno(), writer, CHUNK_BYTES):
            while byte_count:
                byte_count -= splice(reader, client.fileno(), byte_count)
        client.shutdown(socket.SHUT_RDWR)
    os.close(reader)
    os.close(writer)


class LatencyProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self, server_url: str, latency_seconds: float) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.request_count = 0
        self._server_port = urllib.parse.urlsplit(server_url).port or 0
        self._latency_seconds = latency_seconds
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._server_port)) as server:
            for connection in (request, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            responses = threading.Thread(target=forward_responses, args=(server, request), daemon=True)
            responses.start()
            try:
                while data := request.recv(CHUNK_BYTES):
                    if data.startswith(METHODS):
                        self.request_count += 1
                        time.sleep(self._latency_seconds)
                    server.sendall(data)
            finally:
                server.shutdown(socket.SHUT_RDWR)
                responses.join()
