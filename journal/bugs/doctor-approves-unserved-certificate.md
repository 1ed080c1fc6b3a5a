# `weft doctor` approved an HTTPS certificate that was not served (OPS-2)

- **Found by** the newcomer tester.
- **How it showed.** After a renewal without a restart, it printed the new expiry while the server presented the old certificate.
- **Cause.** It read only the file.
- **Fix.** The status has the expiry of the certificate in use. If that differs from the file's, doctor asks for a restart and judges both.
- **Test.** `HttpsSetupTest.doctorWarnsWhileTheServedCertificateExpiresSoon`.
- **Cost.** One more field in `GET /status`.
