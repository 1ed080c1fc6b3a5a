"""An HTTP server that the cluster's servers call, and that fails a part of the requests."""

from __future__ import annotations

import http.server
import json
import random
import socket
import threading
import urllib.parse

from cluster import Cluster
from connection import Json

FAILURE_PROBABILITY = 0.1


class CallbackServer(http.server.ThreadingHTTPServer):
    """
    Serves as push gateway and as application service. Listens on the host's end of the device that leads into the
    cluster's network namespace.
    """

    def __init__(self, cluster: Cluster) -> None:
        client_url = urllib.parse.urlsplit(cluster.servers[0]["client_url"])
        with socket.create_connection((client_url.hostname, client_url.port or 80)) as connection:
            host = connection.getsockname()[0]
        super().__init__((host, 0), CallbackHandler)
        self.url = f"http://{host}:{self.server_address[1]}"
        self.requests: list[tuple[str, Json, bool]] = []  # The path, the body, and whether it was accepted.
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def list_requests(self, path_prefix: str) -> list[tuple[str, Json, bool]]:
        return [request for request in list(self.requests) if request[0].startswith(path_prefix)]

    def handle_error(self, *_: object) -> None:
        """A killed server leaves its request unfinished. A lost delivery is a finding."""


class CallbackHandler(http.server.BaseHTTPRequestHandler):
    server: CallbackServer

    def do_POST(self) -> None:
        is_accepted = random.random() > FAILURE_PROBABILITY
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.requests.append((self.path, request, is_accepted))
        body = b'{"rejected": []}'
        self.send_response(200 if is_accepted else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_POST

    def log_message(self, *_: object) -> None:
        """Omits the access log."""
