# A bridge's files, and those of its rooms, got 404

- **Found by** the connector tester.
- **How it showed.** Nobody could read a file that a bridge had uploaded as its sender and sent as another user. A bridge could not read the files of events that it received through a namespace.
- **Cause.** File rights knew only single users.
- **Fix.** A citation by a service's exclusive user counts as its sender's. A request with a service's token also has the right of the events that the service receives.
- **Test.** `ServiceMediaTest`.
- **Cost.** None.
