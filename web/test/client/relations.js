import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, saveScreenshot } from "../fixture.js";
import { findMessage, findRow, pages, waitUntilOnScreen } from "../pages.js";

function sendEdit(user, roomId, original, body) {
  return user.sendContent(roomId, {
    msgtype: "m.text",
    body: `* ${body}`,
    "m.new_content": { msgtype: "m.text", body },
    "m.relates_to": { rel_type: "m.replace", event_id: original.event_id },
  });
}

test("an edit replaces the text everywhere, unless another user sent it or it is removed", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Edits", reader);
  const order = await writer.sendText(roomId, "Send 10 crates");
  const page = await pages.openRoom(reader, "Edits");
  await sendEdit(writer, roomId, order, "Send 20 crates");
  const lastEdit = await sendEdit(writer, roomId, order, "Send 30 crates");
  const forgedEdit = await sendEdit(reader, roomId, order, "Send nothing");
  for (const isReloaded of [false, true]) {
    if (isReloaded) await page.reload();
    await findRow(page, forgedEdit).waitFor();
    await findRow(page, order).getByText("Send 30 crates").waitFor();
    await findRow(page, order).getByText("Edited").waitFor();
    assert.equal(await findMessage(page, /[12]0 crates/).count(), 0);
  }
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${lastEdit.event_id}/a`, {});
  await findRow(page, order).getByText("Send 20 crates").waitFor();
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${order.event_id}/b`, {});
  await findRow(page, order).getByText("Message removed").waitFor();
  assert.equal(await findMessage(page, "crates").count(), 0);
  await clickButton(page, "All rooms");
  await page.getByText("Search messages and people").click();
  await page.getByLabel("Words or a name").fill("crates");
  await clickButton(page, "Search");
  await page.getByText("No message or person was found").waitFor();
});

test("a reply quotes a message outside the window, and a distant reaction, a poll and a location are shown", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Kinds", reader);
  const sendEvent = (type, content) => writer.callApi("PUT", `/rooms/${roomId}/send/${type}/${type}`, content);
  const question = await reader.sendText(roomId, "Is the road open?");
  await reader.sendNumbered(roomId, "filler", 120);
  const reply = await writer.sendContent(roomId, {
    msgtype: "m.text",
    body: `> <${reader.id}> a false quotation\n\nOnly for trucks`,
    "m.relates_to": { "m.in_reply_to": question },
  });
  await sendEvent("m.reaction", {
    "m.relates_to": { rel_type: "m.annotation", key: "👍", ...question },
  });
  const orphan = await writer.sendContent(roomId, {
    msgtype: "m.text",
    body: "yes",
    "m.relates_to": { "m.in_reply_to": { event_id: "$unknown" } },
  });
  const page = await pages.openRoom(reader, "Kinds");
  const createText = (text) => ({ "org.matrix.msc1767.text": text });
  const poll = await sendEvent("org.matrix.msc3381.poll.start", {
    "org.matrix.msc3381.poll.start": { question: createText("Which route?"), answers: [createText("North"), null] },
  });
  const location = await writer.sendContent(roomId, {
    msgtype: "m.location",
    body: "Well",
    geo_uri: "geo:9.03,-38.74;u=5",
  });
  const call = await sendEvent("m.call.invite", {});

  await findRow(page, reply).getByText("Is the road open?").waitFor();
  assert.equal(await findRow(page, reply).locator(".text").textContent(), "Only for trucks");
  await findRow(page, orphan).getByText("a message that you cannot read").waitFor();
  assert.match(await findRow(page, poll).innerText(), /Which route\?\s+North\s+This is a poll/);
  assert.equal(await findRow(page, location).getByText("9.03, -38.74").getAttribute("href"), "geo:9.03,-38.74");
  await findRow(page, call).getByText("cannot show this message").waitFor();
  await sendEdit(reader, roomId, question, "Is the bridge open?");
  await findRow(page, reply).getByText("Is the bridge open?").waitFor();
  await saveScreenshot(page, "relations");
  await findRow(page, reply).locator(".quotation").click();
  await waitUntilOnScreen(page, "filler 1.");
  await findRow(page, question).getByRole("button", { name: "👍 1", pressed: false }).waitFor();
});
