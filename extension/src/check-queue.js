// Shares one connection among its callers, so that the agent never stops reading from it.

/** The agent reads up to 1,024 unanswered requests with 16 MiB. The remainder is for commands. */
const CAPACITY = 1000;
/** The URL length that costs as much as a request, since JSON can double it. */
const URL_LENGTH_PER_UNIT = 8192;
/** Each of the agent's 64 callers may have sent checks of this cost, however many the others have. */
const MIN_SHARE = 3;
const RESERVED_CAPACITY = 200;
/** Beyond that they cost at most the free, unreserved capacity divided by this, which admits the longest URL. */
const SHARE_DIVISOR = 3;

/** @param {Check} check */
const getCost = ({ url }) => Math.ceil(url.length / URL_LENGTH_PER_UNIT);

export class CheckQueue {
  #freeCapacity = CAPACITY;
  /**
   * The callers with unfinished checks. Those in `overflowed` did not fit the caller's share of the agent's queue.
   * @type {Map<string, { sentCost: number, unsent: Check[], overflowed: Check[] }>}
   */
  #callers = new Map();

  /** @param {string} name */
  #getCaller(name) {
    const caller = this.#callers.get(name) ?? { sentCost: 0, unsent: [], overflowed: [] };
    this.#callers.set(name, caller);
    return caller;
  }

  /** @param {Check} check */
  addCheck(check) {
    this.#getCaller(check.caller).unsent.push(check);
  }

  /** Returns a check that may be sent now, and counts it until `releaseCheck`. */
  takeCheck() {
    for (const [name, caller] of this.#callers) {
      const check = caller.unsent[0];
      if (!check && caller.sentCost === 0) this.#callers.delete(name);
      const share = Math.max(MIN_SHARE, (this.#freeCapacity - RESERVED_CAPACITY) / SHARE_DIVISOR);
      if (!check || getCost(check) > Math.min(share - caller.sentCost, this.#freeCapacity)) continue;
      caller.sentCost += getCost(check);
      this.#freeCapacity -= getCost(check);
      return caller.unsent.shift();
    }
  }

  /**
   * Returns whether `check` has ended. One that has overflowed is repeated after another result of its caller, if any.
   * @param {Check} check @param {boolean} hasOverflowed
   */
  releaseCheck(check, hasOverflowed) {
    const caller = this.#getCaller(check.caller);
    caller.sentCost -= getCost(check);
    this.#freeCapacity += getCost(check);
    const isRepeated = hasOverflowed && caller.sentCost > 0;
    if (isRepeated) caller.overflowed.push(check);
    else caller.unsent.unshift(...caller.overflowed.splice(0, 1));
    return !isRepeated;
  }

  hasChecks() {
    return [...this.#callers.values()].some(({ unsent, overflowed }) => unsent.length + overflowed.length > 0);
  }

  listChecks() {
    return [...this.#callers.values()].flatMap(({ unsent, overflowed }) => [...overflowed, ...unsent]);
  }

  /** Returns the removed checks. @param {(check: Check) => boolean} isRemoved */
  removeChecks(isRemoved) {
    const removedChecks = this.listChecks().filter(isRemoved);
    for (const caller of this.#callers.values()) {
      // The result that an overflowed check waits for could be that of a removed one.
      caller.unsent = [...caller.overflowed.splice(0), ...caller.unsent].filter((check) => !isRemoved(check));
    }
    return removedChecks;
  }
}
