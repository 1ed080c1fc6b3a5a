"""The findings that open bugs cause. A run does not repeat exactly, so it also passes without them."""

# The name of a finding, and the ID of its row in docs/known-issues.md. Delete an entry with that row.
EXPECTED_FAILURES = {
    "D7_room_not_exportable_after_loss_of_sole_archive": "DATA-6",
}
