"""The feature workloads by name."""

from __future__ import annotations


from account_workload import AccountWorkload
from bridge_workload import BridgeWorkload
from mailbox_workload import MailboxWorkload
from push_workload import PushWorkload
from receipt_workload import ReceiptWorkload
from retention_workload import RetentionWorkload
from route_workload import RouteWorkload
from upgrade_workload import UpgradeWorkload
from workload import Workload

WORKLOADS: dict[str, type[Workload]] = {
    "accounts": AccountWorkload,
    "mailbox": MailboxWorkload,
    "receipts": ReceiptWorkload,
    "upgrades": UpgradeWorkload,
    "retention": RetentionWorkload,
    "push": PushWorkload,
    "bridges": BridgeWorkload,
    "routes": RouteWorkload,
}
