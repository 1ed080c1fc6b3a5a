import { addChangeListener, notifyChange } from "./model/changes.js";
import { startLogoutRequests } from "./model/logouts.js";
import { session } from "./model/storage.js";
import { store } from "./model/store.js";
import { language } from "./text/translate.js";
import { updateAlerts } from "./view/alerts.js";
import { Application } from "./view/application.js";
import { hasOpenDialog } from "./view/dialog.js";
import { ignoreDoubleTaps } from "./view/double-tap.js";
import { LoginForm } from "./view/login.js";
import { h, render } from "./view/preact.js";
import { updateUrgentAlerts } from "./view/urgent.js";

/** The page may have come from the browser's cache. If the server has another version, a reload replaces that entry. */
async function updateCachedPage() {
  const response = await fetch("/", { cache: "no-store" });
  const mainPath = (await response.text()).match(/\/_weft\/web\/\w+\/main\.js/)?.[0];
  if (mainPath && !import.meta.url.endsWith(mainPath)) location.reload();
}

addChangeListener(() => {
  Object.assign(document.documentElement, { lang: language.code, dir: language.direction });
  render(h(session ? Application : LoginForm, null), document.body);
  updateAlerts();
  updateUrgentAlerts();
  startLogoutRequests();
  if (session) store.startRequests(hasOpenDialog());
  else if (store.recording) store.discardRecording();
});
ignoreDoubleTaps();
if (session) store.startUpdates();
notifyChange();
// Without a connection, the cached version keeps running.
updateCachedPage().catch(() => {});
