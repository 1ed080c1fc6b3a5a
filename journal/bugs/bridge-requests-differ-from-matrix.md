# A bridge's registration and requests were refused

- **Found by** the connector tester.
- **How it showed.** A registration with upper-case letters in `sender_localpart`, as mautrix-go generates it, stopped the server. `/joined_members` refused a service whose other user was joined. The sender's typing was rate limited.
- **Cause.** Each place had a rule of its own: the syntax of new user names, the session's user, and a separate limiter.
- **Fix.** The name is read in lower case, as at a registration. `/joined_members` reads as any joined user of the service. Typing asks `SessionRouter.isRateLimited`.
- **Test.** `RegistrationFileTest.generatedSenderNameIsReadInLowerCase`; `ApplicationServiceTest.serviceListsTheMembersOfARoomInWhichAnyOfItsUsersIsJoined` and `typingOfTheSenderIsNotLimited`.
- **Cost.** None.
