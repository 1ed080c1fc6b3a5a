"""A model of which writes each server must have received."""

from collections import defaultdict


class ReplicatedValues:
    """The writes of one key are causally ordered. A key's value is None before its first write."""

    def __init__(self) -> None:
        self.writes_by_key: dict[object, list[tuple]] = defaultdict(lambda: [(None, None)])
        self.received_indexes: dict[tuple, int] = defaultdict(int)

    def write_value(self, key, value, server):
        self.writes_by_key[key].append((value, server))

    def get_latest_value(self, key):
        return self.writes_by_key[key][-1][0]

    def receive_writes(self, key, server, reachable_servers):
        """Returns the values that `server` may hold once it has the writes of `reachable_servers`.

        The caller must wait for one of them, because later calls assume that these writes have arrived.
        """
        writes = self.writes_by_key[key]
        indexes = [index for index, (_, origin) in enumerate(writes) if origin in reachable_servers]
        start = self.received_indexes[key, server] = max([self.received_indexes[key, server], *indexes])
        return {value for value, _ in writes[start:]}
