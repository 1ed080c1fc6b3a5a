# `weft doctor` failed against a running server of data format 3

Found by independent testing of the operator's tools. It threw a `NullPointerException`.

- **Cause.** That server's status has no `other_wire_formats`.
- **Fix.** The field counts as empty.
- **Test.** `AdminProxyTest.doctorReadsTheStatusOfDataFormat3`.
- **Cost.** None.
