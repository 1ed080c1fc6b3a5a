"""The findings that open bugs cause. A run does not repeat exactly, so it also passes without them."""

# The name of a finding, and the ID of its row in docs/known-issues.md or its journal file. Delete it with the fix.
EXPECTED_FAILURES: dict[str, str] = {}
