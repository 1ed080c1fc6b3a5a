"""An operator's commands for keys and settings."""

from __future__ import annotations

import collections
import json
import re
import shutil
import threading

from cluster import Cluster, call_weft, format_indexes, run_weft

SERVICE_USERNAME = "bridge"
SERVICE_TOKEN = "record-check-service-token"


class Operator:
    """
    Issues keys under its own root key, sets the configuration, and runs `weft key recover` whenever a log is locked.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.root = cluster, str(cluster.directory / "federation-root")
        self.recovery_keys: dict[int, list[str]] = collections.defaultdict(list)
        self.lock = threading.Lock()

    def issue_key(self, index: int) -> None:
        directory = self.cluster.directory / f"identity-{index}-{len(self.recovery_keys[index])}"
        output = run_weft("init", self.cluster.servers[index]["name"], "--dir", str(directory))
        with self.lock:
            run_weft(
                "federation",
                "sign",
                "--dir",
                self.root,
                *["--replace"] * bool(self.recovery_keys[index]),
                str(directory / "server.csr"),
            )
        self.recovery_keys[index].append(re.findall(r"Recovery key: (\S+)", output)[0])
        for name in ("server.key", "server.crt", "recovery.pub"):
            shutil.copy(directory / name, self.cluster.directory / f"servers/{index}/{name}")
        shutil.copy(directory / "root.crt", self.cluster.directory / "root.crt")

    def replace_key(self, index: int) -> None:
        """Replaces the key of a server whose disk works. Its recovery key stays."""
        prefix = self.cluster.directory / f"key-{index}-{len(self.recovery_keys[index])}"
        run_weft("key", "request", self.cluster.servers[index]["name"], "--output", str(prefix))
        run_weft("federation", "sign", "--dir", self.root, "--replace", f"{prefix}.csr")
        self.recovery_keys[index].append(self.recovery_keys[index][-1])
        self.cluster.run_command("kill", str(index))
        for suffix in ("key", "crt"):
            shutil.copy(f"{prefix}.{suffix}", self.cluster.directory / f"servers/{index}/server.{suffix}")
        self.cluster.start_servers([index])

    def register_service(self, index: int, url: str) -> str:
        """Writes the registration file of an application service, and returns the setting that names it."""
        path = self.cluster.directory / f"servers/{index}/service.yaml"
        registration = {
            "id": SERVICE_USERNAME,
            "url": f"{url}/{SERVICE_USERNAME}/{index}",
            "as_token": SERVICE_TOKEN,
            "hs_token": "record-check-server-token",
            "sender_localpart": SERVICE_USERNAME,
            "namespaces": {},
        }
        path.write_text(json.dumps(registration))
        return f"client.application_service_files = {[str(path)]}\n"

    def run_server_command(self, index: int, *arguments: str) -> str:
        """Returns the exit status and the end of the output."""
        result = call_weft(
            *arguments,
            "--config",
            self.cluster.get_config_path(index),
            launcher=self.cluster.get_server_launcher(index),
        )
        return f"{result.returncode} {(result.stdout + result.stderr)[-300:]!r}"

    def reconfigure_cluster(self, settings: dict[int, str], issues_keys: bool) -> None:
        self.cluster.run_command("kill", format_indexes(settings))
        if issues_keys:
            run_weft("federation", "create", "--dir", self.root)
        for index, text in settings.items():
            with open(self.cluster.get_config_path(index), "a") as file:
                file.write(text)
            if issues_keys:
                self.issue_key(index)
                self.cluster.replace_data(index, None)
                (self.cluster.directory / f"servers/{index}/first-start").touch()
        self.cluster.start_servers(list(settings))

    def recover_log(self, index: int) -> bool:
        status, response = self.cluster.connect_admin(index).send_request("GET", "/status", timeout=3)
        generations = response["server_log"]["locked_generations"] if status == 200 else []
        arguments = ("key", "recover", "--config", self.cluster.get_config_path(index))
        keys = [self.recovery_keys[index][generation - 1] for generation in generations]
        return 0 in [call_weft(*arguments, input_text=key + "\n").returncode for key in keys]
