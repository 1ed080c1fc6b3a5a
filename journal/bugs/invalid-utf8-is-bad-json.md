# Invalid UTF-8 got `M_BAD_JSON` (CLIENT-43)

- **Found by** the conformance tester.
- **How it showed.** Such a body is no JSON at all, so Matrix specifies `M_NOT_JSON`.
- **Cause.** The second parse, which selects the error, accepted it.
- **Fix.** The decoder that refuses the body also selects the error.
- **Test.** `SpecConformanceTest.invalidUtf8IsNotJson`.
- **Cost.** None.
