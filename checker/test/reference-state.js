// A literal, slow transcription of the frontier and legacy resolution definitions in docs/spec/resolution.md.
// A state is a Map from key to event. It shares only the authorization rules with the checker.
const POWER_LEVELS_KEY = "m.room.power_levels|";

const getKey = (event) => `${event.type}|${event.stateKey}`;
const getLevelsEvent = (event) => event.authEvents.find((other) => getKey(other) === POWER_LEVELS_KEY);
const getMainline = (event) => (event ? [event, ...getMainline(getLevelsEvent(event))] : []);
const compareByTime = (first, second) => first.timestamp - second.timestamp || (first.id < second.id ? -1 : 1);

function getAuthChain(events) {
  const chain = new Set(events);
  for (const event of chain) for (const authEvent of event.authEvents) chain.add(authEvent);
  return chain;
}

function isPowerEvent(event) {
  return (
    [POWER_LEVELS_KEY, "m.room.join_rules|"].includes(getKey(event)) ||
    event.type === "org.dunmore.weft.seal" ||
    (["leave", "ban"].includes(event.content.membership) && event.sender !== event.stateKey)
  );
}

function resolveStates(states, rules) {
  const events = [...new Set(states.flatMap((state) => [...state.values()]))];
  const unconflicted = events.filter((event) => states.every((state) => state.get(getKey(event)) === event));
  const conflicted = events.filter((event) => !unconflicted.includes(event));
  const chains = states.map((state) => getAuthChain(state.values()));
  const difference = [...getAuthChain(events)].filter((event) => !chains.every((chain) => chain.has(event)));
  const subgraph = [...getAuthChain(conflicted)].filter((event) =>
    [...getAuthChain([event])].some((other) => conflicted.includes(other)),
  );
  const fullSet = new Set([...conflicted, ...difference, ...subgraph]);

  const partial = new Map();
  function replayEvent(event) {
    const lookup = (key) => partial.get(key) ?? event.authEvents.find((other) => getKey(other) === key);
    if (rules.authorizeEvent(event, (type, stateKey) => lookup(`${type}|${stateKey}`)?.content)) {
      partial.set(getKey(event), event);
    }
    fullSet.delete(event);
  }
  const getLevel = (event) => Math.min(1e9, rules.getUserLevel(getLevelsEvent(event)?.content, event.sender));
  let pending = [...getAuthChain([...fullSet].filter(isPowerEvent))].filter((event) => fullSet.has(event));
  while (pending.length > 0) {
    const [next] = pending
      .filter((event) => !event.authEvents.some((other) => pending.includes(other)))
      .sort((first, second) => getLevel(second) - getLevel(first) || compareByTime(first, second));
    replayEvent(next);
    pending = pending.filter((event) => event !== next);
  }
  const mainline = getMainline(partial.get(POWER_LEVELS_KEY));
  const getDepth = (event) => getMainline(getLevelsEvent(event)).filter((other) => mainline.includes(other)).length;
  [...fullSet]
    .sort((first, second) => getDepth(first) - getDepth(second) || compareByTime(first, second))
    .forEach(replayEvent);
  return new Map([...partial, ...unconflicted.map((event) => [getKey(event), event])]);
}

/** Sets `ancestors`, `stateBefore` and `isAccepted` on `event`, whose `cited` events have been evaluated. */
export function evaluateEvent(event, rules) {
  event.ancestors = new Set(event.cited.flatMap((cited) => [cited, ...cited.ancestors]));
  const stateEvents = [...event.ancestors].filter((ancestor) => ancestor.stateAfter);
  const frontier = stateEvents.filter((candidate) => !stateEvents.some((other) => other.ancestors.has(candidate)));
  const states = frontier.map((member) => member.stateAfter);
  const state = states.length === 1 ? states[0] : resolveStates(states, rules);
  event.stateBefore = state;
  event.followsRootOnly = state.size === 1;
  event.isAccepted =
    state.size === 0 || rules.authorizeEvent(event, (type, stateKey) => state.get(`${type}|${stateKey}`)?.content);
  if (!event.isAccepted || event.stateKey === null) return;
  const authKeys = new Set([POWER_LEVELS_KEY, `m.room.member|${event.sender}`]);
  if (["m.room.member", "org.dunmore.weft.seal"].includes(event.type)) authKeys.add(getKey(event));
  if (["join", "invite", "knock"].includes(event.content.membership)) authKeys.add("m.room.join_rules|");
  event.authEvents = [...authKeys].flatMap((key) => state.get(key) ?? []);
  event.stateAfter = new Map(state).set(getKey(event), event);
}
