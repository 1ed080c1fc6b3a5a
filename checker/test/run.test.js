import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Run } from "../src/run.js";

for (const [fault, expectedEndMs] of [
  ["pause", 1],
  ["kill", 2],
]) {
  test(`the outage of a ${fault}, a resume and a start ends at step ${expectedEndMs}`, (context) => {
    const directory = mkdtempSync(join(tmpdir(), "weft-run-"));
    context.after(() => rmSync(directory, { recursive: true }));
    const steps = [fault, "resume", "start"].map((action, index) => ({
      step: { do: action, servers: "0" },
      start_ms: index,
      end_ms: index,
    }));
    writeFileSync(join(directory, "run.json"), JSON.stringify({ clock_error_ms: 0, rooms: [], servers: [{}], steps }));
    assert.deepEqual(new Run(directory).servers[0].outages, [{ startMs: 0, endMs: expectedEndMs }]);
  });
}
