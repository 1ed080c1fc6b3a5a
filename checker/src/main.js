import { checkRun } from "./check-run.js";

if (process.argv.length !== 3) {
  console.error("usage: check RUN_DIRECTORY");
  process.exit(2);
}
const result = await checkRun(process.argv[2]);
console.log(JSON.stringify(result, null, 2));
process.exitCode = result.violations.length > 0 ? 1 : 0;
