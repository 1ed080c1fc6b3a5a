# A snippet of the guide made `weft.toml` invalid

- **Found by** the tester who followed the guide as a newcomer.
- **How it showed.** The server did not start: "Table redefined".
- **Cause.** Each snippet began with a section heading that the generated file already has.
- **Fix.** A snippet names its section in a comment, and is pasted below that heading.
- **Test.** `DocumentedSettingsTest`.
- **Cost.** None.
