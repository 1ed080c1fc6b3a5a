# A join dropped the custom content of its request (CLIENT-41)

- **Found by** the conformance tester.
- **How it showed.** A bridge's properties were missing from the member event.
- **Cause.** Only `reason` was copied.
- **Fix.** The body becomes the content, without the parameters of third-party joins and the server's own marks.
- **Test.** `SpecConformanceTest.joinKeepsCustomContent`.
- **Cost.** None.
