"""Requests to the media API."""

import http.client
import json
import urllib.parse
from contextlib import closing

from sync_client import RequestError, User


def send_media_request(user: User, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    with closing(http.client.HTTPConnection(urllib.parse.urlsplit(user.url).netloc, timeout=180)) as connection:
        connection.request(method, path, body, {"Authorization": f"Bearer {user.token}"})
        response = connection.getresponse()
        return response.status, response.read()


def upload_file(user: User, content: bytes) -> str:
    status, body = send_media_request(user, "POST", "/_matrix/media/v3/upload", content)
    if status != 200:
        raise RequestError(status, body.decode())
    return str(json.loads(body)["content_uri"])


def download_file(user: User, uri: str, timeout_millis: int) -> tuple[int, bytes]:
    path = f"/_matrix/client/v1/media/download/{uri.removeprefix('mxc://')}?timeout_ms={timeout_millis}"
    return send_media_request(user, "GET", path)
