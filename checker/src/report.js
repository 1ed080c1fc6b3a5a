const MAX_LISTED_VIOLATIONS_PER_CHECK = 10;

/** The promise of docs/reference/promises.md that each check tests. docs/internals/checker.md describes the checks. */
const PROMISES = Object.freeze({
  record: "-",
  certificate: "P5",
  event_encoding: "P5",
  event_id: "P5",
  content_hash: "P5",
  event_structure: "P5",
  signature: "P5",
  signature_coverage: "P5",
  erasure: "P5",
  erasure_cause: "P1",
  verdict: "P2",
  honest_fork: "P1",
  message_lost: "P1",
  confirmation_mismatch: "P1",
  unsent_event: "P5",
  missing_dependency: "P2",
  send_failed: "P3",
  send_refused: "P3",
  honest_seal: "P3",
  unknown_event: "P2",
  altered_event: "P5",
  hidden_event_shown: "P2",
  sync_duplicate: "P5",
  sync_order: "P2",
  sync_gap: "P2",
  divergence: "P4",
  summary: "P6",
  final_state: "P6",
  revocation_lost: "P6",
  invalid_repair: "P5",
  history_order: "P6",
  redaction: "P6",
  seal: "P6",
  label: "P6",
});

/** @typedef {keyof typeof PROMISES} CheckName */
/** @typedef {{room?: number, server?: number, event_id?: string}} Location */

/** Collects violations and the counts of what was checked. */
export class Report {
  /** @type {({check: CheckName, promise: string, message: string} & Location)[]} */
  violations = [];
  /** @type {Partial<Record<CheckName, number>>} */
  violation_counts = {};
  /** @type {Record<string, number>} */
  counts = {};

  /** @param {CheckName} check @param {Location} location @param {string} message */
  addViolation(check, location, message) {
    const count = (this.violation_counts[check] ?? 0) + 1;
    this.violation_counts[check] = count;
    if (count <= MAX_LISTED_VIOLATIONS_PER_CHECK) {
      this.violations.push({ check, promise: PROMISES[check], ...location, message });
    }
  }

  /** @param {string} name */
  addCount(name, increment = 1) {
    this.counts[name] = (this.counts[name] ?? 0) + increment;
  }
}

/** A violation after which the rest of an export cannot be interpreted. */
export class ExportError extends Error {
  /** @param {CheckName} check @param {string} message */
  constructor(check, message) {
    super(message);
    this.check = check;
  }
}
