import { notifyChange } from "./changes.js";

const MUTED_KEY = "weft.muted";
/** The path has no version, so that all versions of the page share one registration. */
const WORKER_PATH = "/_weft/web/worker/notification-worker.js";
const TONE_HERTZ = 880;
const TONE_SECONDS = 0.4;
const VIBRATION_MILLIS = 200;

/** @type {Promise<ServiceWorkerRegistration> | undefined} */
let registration;
/** @type {AudioContext | undefined} */
let audioContext;

/** Browsers offer notifications only over HTTPS. */
export function getNotificationPermission() {
  return navigator.serviceWorker && globalThis.Notification ? Notification.permission : "unsupported";
}

export async function requestNotificationPermission() {
  if ((await Notification.requestPermission()) === "granted") await getRegistration();
  notifyChange();
}

export function isMuted() {
  return localStorage.getItem(MUTED_KEY) !== null;
}

export function toggleSound() {
  if (isMuted()) localStorage.removeItem(MUTED_KEY);
  else localStorage.setItem(MUTED_KEY, "true");
  playSound();
  notifyChange();
}

/** Browsers play nothing before the user's first input to the page. */
export function playSound() {
  if (isMuted() || navigator.userActivation?.hasBeenActive === false) return;
  navigator.vibrate?.(VIBRATION_MILLIS);
  audioContext ??= new AudioContext();
  const endSeconds = audioContext.currentTime + TONE_SECONDS;
  const oscillator = new OscillatorNode(audioContext, { frequency: TONE_HERTZ });
  const volume = new GainNode(audioContext);
  volume.gain.setValueAtTime(0.3, audioContext.currentTime).linearRampToValueAtTime(0, endSeconds);
  oscillator.connect(volume).connect(audioContext.destination);
  oscillator.start();
  oscillator.stop(endSeconds);
}

/**
 * Replaces the room's notification. Returns false if the browser shows none.
 * @param {string} roomId
 * @param {string} title
 * @param {string} body
 * @param {boolean} isAudible
 */
export async function showNotification(roomId, title, body, isAudible) {
  if (getNotificationPermission() !== "granted") return false;
  const options = { tag: roomId, body, renotify: isAudible, silent: !isAudible || isMuted() };
  try {
    await (await getRegistration()).showNotification(title, options);
    return true;
  } catch {
    // A browser refuses the worker without a connection, or if it does not trust the server's certificate.
    registration = undefined;
    return false;
  }
}

/** @param {string} roomId */
export async function closeNotification(roomId) {
  const worker = await registration?.catch(() => undefined);
  for (const notification of (await worker?.getNotifications({ tag: roomId })) ?? []) notification.close();
}

/** The content security policy accepts the address of a script only from this policy. */
const workerUrl =
  /** @type {any} */ (globalThis).trustedTypes
    ?.createPolicy("notification-worker", { createScriptURL: () => WORKER_PATH })
    .createScriptURL("") ?? WORKER_PATH;

function getRegistration() {
  registration ??= navigator.serviceWorker.register(workerUrl).then(waitUntilActive);
  return registration;
}

/** @param {ServiceWorkerRegistration} newRegistration */
async function waitUntilActive(newRegistration) {
  const worker = newRegistration.installing ?? newRegistration.waiting;
  while (worker && !newRegistration.active && worker.state !== "redundant") {
    await new Promise((resolve) => worker.addEventListener("statechange", resolve, { once: true }));
  }
  return newRegistration;
}
