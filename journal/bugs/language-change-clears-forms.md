# A change of the language clears the forms

Found by independent testing of the web client. A half-typed login was cleared. The language was the key of the root component, so that memoized rows would be translated, and that rebuilt every element. The rows now compare the language themselves.

Tests: the last two of `web/test/client/account.js`. No cost.
