import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createNameFilter } from "../src/main/model/folding.js";

test("the page matches names as the server matches texts", () => {
  const cases = readFileSync(new URL("../../server/src/test/resources/search-cases.txt", import.meta.url), "utf8");
  for (const line of cases.trim().split("\n")) {
    const [query, text, expected] = line.split(" | ");
    assert.equal(String(createNameFilter(query)(text)), expected, line);
  }
});
