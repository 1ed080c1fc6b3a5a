"""Unmodified matrix-js-sdk sends an image, which others read across a cut, after restarts and without its origin."""

import hashlib
import json
import random
import struct
import subprocess
import zlib
from pathlib import Path

from cluster_case import CONVERGENCE_SECONDS, SEED, ClusterTestCase, await_convergence, wait_until
from media_client import download_file

SCRIPT = Path(__file__).resolve().parent / "dist" / "js-sdk-media.js"


def create_png(side_pixels):
    def create_chunk(content):
        return struct.pack(">I", len(content) - 4) + content + struct.pack(">I", zlib.crc32(content))

    generator = random.Random(SEED)
    rows = b"".join(b"\0" + generator.randbytes(3 * side_pixels) for _ in range(side_pixels))
    header = b"IHDR" + struct.pack(">IIBBBBB", side_pixels, side_pixels, 8, 2, 0, 0, 0)
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(create_chunk, [header, b"IDAT" + zlib.compress(rows), b"IEND"]))


def run_sdk(user, *arguments):
    command = ["node", SCRIPT, user.url, user.user_id, user.token, *arguments]
    return json.loads(subprocess.check_output(command, timeout=CONVERGENCE_SECONDS))


class MediaTest(ClusterTestCase):
    def test_sdk_sends_and_reads_an_image(self):
        users = self.register_users("user")
        room_id = self.create_public_room(users)
        image = create_png(700)
        (self.directory / "map.png").write_bytes(image)
        uri = run_sdk(users[0], room_id, self.directory / "map.png")
        await_convergence(room_id, users)

        self.run_cluster_command("cut", "0", "1-2")
        self.run_cluster_command("kill", "2")
        self.restart_servers("0")
        status, content = download_file(users[1], uri, timeout_millis=500)
        self.assertEqual((status, json.loads(content)["errcode"]), (504, "M_NOT_YET_UPLOADED"))
        self.run_cluster_command("heal")
        cached_file = Path(self.servers[1]["data_directory"]) / "media" / "cache" / uri.split("/")[-1]
        wait_until("server 1 has fetched the file without another request", cached_file.exists)

        self.run_cluster_command("kill", "0-1")
        self.run_cluster_command("start", "1-2")
        result = run_sdk(users[2], uri)
        self.assertEqual(result["file"], {"type": "image/png", "sha256": hashlib.sha256(image).hexdigest()})
        self.assertEqual(result["thumbnail"]["type"], "image/jpeg")
