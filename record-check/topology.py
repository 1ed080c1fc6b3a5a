"""Sites, servers behind NAT, and a proxy that adds latency and a rate limit. As a program, it runs that proxy."""

from __future__ import annotations

import asyncio
import os
import random
import re
import subprocess
import sys
from pathlib import Path

from cluster import Cluster, format_indexes


async def run_delay_proxy(delay_seconds: float, bytes_per_second: float, hosts: list[str]) -> None:
    """
    Forwards port 8448 of each host to its port 8449, with a one-way delay and a rate for each connection. It ends with
    stdin.
    """
    loop = asyncio.get_running_loop()

    async def forward_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(4096)

        async def read_chunks() -> None:
            try:
                while data := await reader.read(16384):
                    await queue.put((loop.time() + delay_seconds, data))
                    if len(data) > 2000:
                        await asyncio.sleep(len(data) / bytes_per_second)
            except OSError:
                pass
            await queue.put((loop.time() + delay_seconds, b""))

        task = asyncio.create_task(read_chunks())
        try:
            while True:
                due_time, data = await queue.get()
                await asyncio.sleep(due_time - loop.time())
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        task.cancel()
        writer.close()

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host = writer.get_extra_info("sockname")[0]
        try:
            server_reader, server_writer = await asyncio.open_connection(host, 8449, local_addr=(host, 0))
        except OSError:
            writer.close()
            return
        await asyncio.gather(forward_stream(reader, server_writer), forward_stream(server_reader, writer))

    await asyncio.start_server(handle_connection, hosts, 8448)
    print("ready", flush=True)
    await loop.run_in_executor(None, sys.stdin.read)


def configure_topology(cluster: Cluster, seed: int) -> subprocess.Popen[bytes]:
    """
    Restarts the servers with site labels, some without an address, behind a delaying proxy in the cluster's namespace.
    """
    generator = random.Random(f"topology{seed}")
    indexes = list(range(cluster.server_count))
    namespace = os.open(f"/proc/{cluster.servers[0]['pid']}/ns/net", os.O_RDONLY)
    if os.fstat(namespace).st_ino == os.stat("/proc/self/ns/net").st_ino:
        raise RuntimeError("server 0 is not in a network namespace of its own")
    cluster.run_command("kill", format_indexes(indexes))
    texts = [Path(cluster.get_config_path(index)).read_text() for index in indexes]
    hosts = [re.findall(r"federation.listen = '(.*):8448'", text)[0] for text in texts]
    seeds = "".join(re.findall(r"federation.seeds = (.*)", text)[0] for text in texts)
    site_count = generator.choice([2, 3, len(indexes)])
    for index, (text, host) in enumerate(zip(texts, hosts)):
        is_behind_nat = f"'{host}:" not in seeds and generator.random() < 0.3
        text = re.sub(r"federation.addresses = .*\n", "", text) if is_behind_nat else text
        text = text.replace(f"federation.listen = '{host}:8448'", f"federation.listen = '{host}:8449'")
        Path(cluster.get_config_path(index)).write_text(text + f"federation.site = 'site{index % site_count}'\n")
        print(f"server {index}: site={index % site_count} is_behind_nat={is_behind_nat}")
    delay_seconds, bytes_per_second = generator.choice([0.01, 0.04, 0.12]), generator.choice([60e3, 200e3, 1e6])
    print(f"proxy: delay_seconds={delay_seconds} bytes_per_second={bytes_per_second}", flush=True)
    proxy = subprocess.Popen(
        [
            "nsenter",
            f"--net=/proc/{os.getpid()}/fd/{namespace}",
            sys.executable,
            __file__,
            str(delay_seconds),
            str(bytes_per_second),
            *hosts,
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert proxy.stdout
    proxy.stdout.readline()
    os.close(namespace)
    cluster.start_servers(indexes)
    return proxy


if __name__ == "__main__":
    asyncio.run(run_delay_proxy(float(sys.argv[1]), float(sys.argv[2]), sys.argv[3:]))
