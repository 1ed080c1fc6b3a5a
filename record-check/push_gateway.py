"""A push gateway that records its notifications, and fails a part of the requests."""

from __future__ import annotations

import http.server
import json
import random
import socket
import threading
import urllib.parse

from cluster import Cluster

FAILURE_PROBABILITY = 0.1


class PushGateway(http.server.ThreadingHTTPServer):
    """Listens on the host's end of the device that leads into the cluster's network namespace."""

    def __init__(self, cluster: Cluster) -> None:
        client_url = urllib.parse.urlsplit(cluster.servers[0]["client_url"])
        with socket.create_connection((client_url.hostname, client_url.port or 80)) as connection:
            host = connection.getsockname()[0]
        super().__init__((host, 0), NotificationHandler)
        self.url = f"http://{host}:{self.server_address[1]}"
        self.notifications: list[tuple[str, str]] = []  # The push key and the event ID.
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """A killed server leaves its request unfinished. A lost notification is a finding."""


class NotificationHandler(http.server.BaseHTTPRequestHandler):
    server: PushGateway

    def do_POST(self) -> None:
        notification = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["notification"]
        is_accepted = random.random() > FAILURE_PROBABILITY
        if is_accepted:
            self.server.notifications += [
                (device["pushkey"], notification["event_id"]) for device in notification["devices"]
            ]
        body = b'{"rejected": []}'
        self.send_response(200 if is_accepted else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        """Omits the access log."""
