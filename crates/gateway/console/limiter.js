// Shares the browser's connections among commands.

/** A browser opens six connections to a host, and a request that waits for one is already using up its timeout. */
const MAX_PARALLEL_REQUESTS = 3;

/** Returns a function that runs at most `MAX_PARALLEL_REQUESTS` tasks at once. A priority is read when a slot becomes
 * free, and of the tasks with the highest, the newest goes first. */
export function createLimiter() {
  /** @type {{getPriority: () => number, start: (value: void) => void}[]} */
  const waiters = [];
  let taskCount = 0;
  /** @template T @param {() => number} getPriority @param {() => Promise<T>} runTask */
  return async (getPriority, runTask) => {
    if (++taskCount > MAX_PARALLEL_REQUESTS) await new Promise((start) => waiters.push({ getPriority, start }));
    return runTask().finally(() => {
      taskCount -= 1;
      const priorities = waiters.map((waiter) => waiter.getPriority());
      waiters.splice(priorities.lastIndexOf(Math.max(...priorities)), 1)[0]?.start();
    });
  };
}
