/** A seeded generator of integers from 0 to below `bound` (Park-Miller). */
export function createRandom(seed) {
  let state = (seed * 7919 + 104729) % 2147483647;
  return (bound) => {
    state = (state * 48271) % 2147483647;
    return Math.floor((state / 2147483647) * bound);
  };
}
