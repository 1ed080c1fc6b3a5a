import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, saveScreenshot } from "../fixture.js";
import { findRow, pages, selectLanguage, selectRoom, waitForBadge } from "../pages.js";

test("a receipt from a split arrives after the heal, and covers no order that had not reached its reader", async () => {
  const [writer, reader, neighbor] = await pages.registerUsers(0, 1, 1);
  const roomId = await writer.createRoom("Readers", reader, neighbor);
  const first = await writer.sendText(roomId, "Boil all water");
  const page = await pages.openRoom(writer, "Readers");
  const readerPage = await pages.logInUser(reader);
  await waitForBadge(readerPage, "1");
  pages.cluster.runCommand("cut", "0", "1");
  const second = await writer.sendText(roomId, "Close the well");
  await neighbor.sendText(roomId, "Any news?");
  await waitForBadge(readerPage, "2");
  await selectRoom(readerPage, "Readers");
  await waitForBadge(readerPage, "");
  await clickButton(readerPage, "All rooms");
  pages.cluster.runCommand("heal");

  await findRow(page, first).getByText("Read by 1").waitFor();
  assert.equal(await findRow(page, second).getByText("Read by").count(), 0);
  await saveScreenshot(page, "read-by");
  await selectRoom(readerPage, "Readers");
  await selectLanguage(page, "العربية");
  await findRow(page, second).locator(".readers").click();
  assert.equal((await page.getByRole("dialog").getByRole("listitem").innerText()).trim(), reader.id);
  await saveScreenshot(page, "readers-arabic");
});
