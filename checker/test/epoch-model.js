// An executable model of the display rules in journal/epochs.md. Usage: node epoch-model.js [HISTORY_COUNT]
import { createHash } from "node:crypto";

const SERVER_COUNT = 5;
const HOSTILE_SERVER = 4;
const EPOCH_SIZE = 8;
const STEP_COUNT = 150;

function createRandom(seed) {
  let counter = 0;
  return (bound) => createHash("md5").update(`${seed} ${counter++}`).digest().readUInt32BE() % bound;
}

function collectPast(event, stored, followsLinks) {
  const past = new Set([event]);
  for (const { parents, links } of past) {
    parents.forEach((parent) => past.add(parent));
    if (followsLinks) links.filter((link) => stored.has(link)).forEach((link) => past.add(link));
  }
  return past;
}

function listTips(stored, lane) {
  const events = [...stored].filter((event) => event.lane === lane);
  const cited = new Set(events.flatMap((event) => event.parents));
  return events.filter((event) => !cited.has(event));
}

function getEpoch(stored) {
  return Math.max(1, ...listTips(stored, 0).map((tip) => tip.epoch + Number(tip.kind === "opener")));
}

/** Four servers and one that may be hostile write through splits. The first server writes most. */
function generateHistory(seed, { inventsLinks, maxSkew }) {
  const random = createRandom(seed);
  const stores = Array.from({ length: SERVER_COUNT }, () => new Set());
  const skews = stores.map(() => random(maxSkew + 1));
  let sides = stores.map(() => 0);
  const events = [];
  const appendEvent = (origin, kind, time) => {
    const stored = stores[origin];
    const epoch = getEpoch(stored);
    const lane = kind === "message" || kind === "redaction" ? epoch : 0;
    const links = [];
    for (let other = 1; other <= epoch; other++) if (other !== lane) links.push(...listTips(stored, other));
    if (inventsLinks && origin === HOSTILE_SERVER && epoch > 1 && random(5) === 0) {
      links.push({ lane: 1 + random(epoch - 1), timestamp: 0 });
    }
    const parents = [...listTips(stored, 0), ...(lane > 0 ? listTips(stored, lane) : [])];
    const timestamp = Math.max(
      time + skews[origin],
      ...[...parents, ...(lane === 0 ? links : [])].map((other) => other.timestamp + 1),
    );
    const event = {
      id: random(2 ** 31),
      origin,
      kind,
      lane,
      epoch,
      parents,
      links,
      time,
      timestamp,
      seen: [...stored],
    };
    events.push(event);
    stores.forEach((store, index) => sides[index] === sides[origin] && store.add(event));
  };
  for (let time = 0; time < STEP_COUNT; time++) {
    if (random(50) === 0) {
      sides = stores.map(() => random(2));
      stores.forEach((source, from) =>
        stores.forEach((target, to) => sides[from] === sides[to] && source.forEach((event) => target.add(event))),
      );
    }
    const origin = random(2) === 0 ? 0 : random(SERVER_COUNT);
    const epoch = getEpoch(stores[origin]);
    if ([...stores[origin]].filter((event) => event.lane === epoch).length >= EPOCH_SIZE) {
      appendEvent(origin, "opener", time);
    }
    appendEvent(origin, ["seal", "revocation", "redaction"][random(25)] ?? "message", time);
  }
  return { events, random };
}

function sortEvents(stored, listPredecessors, compareEvents) {
  const remaining = [...stored].sort(compareEvents);
  const indexes = new Map();
  while (remaining.length > 0) {
    const index = remaining.findIndex((event) => listPredecessors(event).every((other) => indexes.has(other)));
    indexes.set(remaining.splice(index, 1)[0], indexes.size);
  }
  return indexes;
}

const compareTimes = (first, second) => first.timestamp - second.timestamp || first.id - second.id;
const sortByEpoch = (stored) =>
  sortEvents(
    stored,
    (event) => event.parents,
    (first, second) => first.epoch - second.epoch || compareTimes(first, second),
  );

/** Returns what a replica with the epochs from `floor` on decides about `messages`. */
function computeView(stored, floor, messages) {
  const listPasts = (kind, targets) =>
    [...stored]
      .filter((event) => event.kind === kind)
      .map((event) => collectPast(event, stored, true))
      .map((past) => targets.map((target) => past.has(target)));
  const isHeld = (message) =>
    [...collectPast(message, stored, false)]
      .filter((event) => event.origin === message.origin && event.lane === message.lane)
      .some((event) => event.links.some((link) => link.lane >= floor && !stored.has(link)));
  return {
    order: [...sortByEpoch(stored).keys()].filter((event) => messages.includes(event)).map((event) => event.id),
    seals: listPasts("seal", messages),
    redactions: listPasts(
      "revocation",
      messages.filter((event) => event.kind === "redaction"),
    ),
    held: messages.map(isHeld),
  };
}

/** Returns the messages that precede one which was written over 20 steps earlier. */
function countMisplaced(indexes) {
  const messages = [...indexes.keys()].filter((event) => event.lane > 0);
  return messages.filter((event, index) => messages.slice(index).some((later) => later.time < event.time - 20)).length;
}

for (const options of [
  { inventsLinks: false, maxSkew: 0 },
  { inventsLinks: false, maxSkew: 10 },
  { inventsLinks: true, maxSkew: 0 },
]) {
  const counts = { order: 0, seals: 0, redactions: 0, held: 0, acausal: 0, misplaced: 0, misplacedToday: 0 };
  for (let seed = 0; seed < Number(process.argv[2] ?? 2000); seed++) {
    const { events, random } = generateHistory(seed, options);
    const floor = 1 + random(getEpoch(new Set(events)));
    const messages = events.filter((event) => event.lane >= floor);
    const full = computeView(new Set(events), 1, messages);
    const partial = computeView(
      new Set(events.filter((event) => event.lane === 0 || event.lane >= floor)),
      floor,
      messages,
    );
    for (const name in full) counts[name] += Number(JSON.stringify(full[name]) !== JSON.stringify(partial[name]));
    const indexes = sortByEpoch(events);
    counts.acausal += Number(
      events.some((event) => event.seen.some((other) => indexes.get(other) > indexes.get(event))),
    );
    counts.misplaced += Number(countMisplaced(indexes) > 0);
    counts.misplacedToday += Number(countMisplaced(sortEvents(events, (event) => event.seen, compareTimes)) > 0);
  }
  console.log(JSON.stringify(options), "histories with a difference:", JSON.stringify(counts));
}
