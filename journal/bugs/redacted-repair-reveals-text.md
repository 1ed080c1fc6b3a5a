# Redacting a repair brought back a text that a moderator had removed

**Found by** independent testing of the core. The erased repair was no longer superseded, and so canceled the reinstated moderator's redaction.

Cause and fix are those of [the repeated ban](redacted-repair-bans-again.md). **Test:** `RepairAfterHealTest`.

**Cost.** That of the same fix.
