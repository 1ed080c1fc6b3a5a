// Browsers on phones show notifications only through a service worker. This one handles no requests.

const worker = /** @type {any} */ (globalThis);

/** @param {string} roomId */
async function openRoom(roomId) {
  const windows = await worker.clients.matchAll({ type: "window", includeUncontrolled: true });
  const page = windows.find((/** @type {{url: string}} */ { url }) => new URL(url).pathname === "/");
  if (!page) return worker.clients.openWindow(`/#${roomId}`);
  page.postMessage({ roomId });
  return page.focus();
}

worker.addEventListener("notificationclick", (/** @type {any} */ event) => {
  event.notification.close();
  event.waitUntil(openRoom(event.notification.tag));
});
