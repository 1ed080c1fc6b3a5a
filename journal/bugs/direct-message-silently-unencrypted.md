# "Direct message" opened an unencrypted chat without saying so

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** That happened even from the people of an encrypted room. The invite looked like an encrypted one.
- **Cause.** Only the form had the choice.
- **Fix.** The button opens a dialog with the same choice, ticked in an encrypted room. An invite says whether its room is encrypted.
- **Test.** `encryption-labels.test.js`: "“Direct message” offers encryption…".
- **Cost.** One more tap.
