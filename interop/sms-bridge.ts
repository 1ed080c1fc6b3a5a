// A bridge on unmodified matrix-appservice, for test_application_services.py. It appends each event to a file as one line.
// Arguments: "register" and the registration file to write; or "run", that file, the server's URL and the file of events.
import { appendFileSync, readFileSync } from "node:fs";
import { AppService, AppServiceRegistration } from "matrix-appservice";

const PORT = 9000;
const [command, registrationFile = "", serverUrl = "", eventFile = ""] = process.argv.slice(2);

function writeRegistration(): void {
  const registration = new AppServiceRegistration(`http://127.0.0.1:${PORT}`);
  registration.setId("sms");
  registration.setHomeserverToken(AppServiceRegistration.generateToken());
  registration.setAppServiceToken(AppServiceRegistration.generateToken());
  registration.setSenderLocalpart("sms");
  registration.addRegexPattern("users", "@sms_.*", true);
  registration.addRegexPattern("aliases", "#sms_.*", true);
  registration.outputAsYaml(registrationFile);
}

function readToken(name: string): string {
  return new RegExp(`^${name}: '?(\\w+)`, "m").exec(readFileSync(registrationFile, "utf8"))?.[1] ?? "";
}

async function postRequest(path: string, body: object): Promise<void> {
  const headers = { Authorization: `Bearer ${readToken("as_token")}` };
  const url = `${serverUrl}/_matrix/client/v3${path}`;
  const response = await fetch(url, { method: "POST", headers, body: JSON.stringify(body) });
  if (!response.ok) {
    throw new Error(`POST ${path}: ${await response.text()}`);
  }
}

function getLocalpart(identifier: string): string {
  return identifier.slice(1, identifier.indexOf(":"));
}

async function runBridge(): Promise<void> {
  const service = new AppService({ homeserverToken: readToken("hs_token") });
  service.onUserQuery = (userId) =>
    postRequest("/register", { type: "m.login.application_service", username: getLocalpart(userId) });
  service.onAliasQuery = (alias) =>
    postRequest("/createRoom", { preset: "public_chat", room_alias_name: getLocalpart(alias) });
  service.on("event", (event) => {
    appendFileSync(eventFile, `${JSON.stringify(event)}\n`);
    if ((event.content as { membership?: string }).membership === "invite") {
      postRequest(`/join/${event.room_id}?user_id=${event.state_key}`, {}).catch(console.error);
    }
  });
  await service.listen(PORT, "127.0.0.1", 16);
}

if (command === "register") {
  writeRegistration();
} else {
  await runBridge();
}
