# The end of a resumed pack stalled all gaps of a connection

- **Found by** a reading of the code; a unit test confirmed it.
- **How it showed.** With one pack in chunks and at most 4,096 bytes left of another, resumed one, neither advanced.
- **Cause.** So small a gap may overtake the pack that is in chunks. The rest of a pack cannot, but was selected again and again.
- **Fix.** A stream that was refused the right to chunk overtakes nothing until that pack ends.
- **Test.** `BulkSenderTest`.
- **Cost.** None.
