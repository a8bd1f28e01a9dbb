/**
 * A map that drops its oldest entry beyond a capacity, so that no page can grow it without bound.
 * @template K, V @extends {Map<K, V>}
 */
export class RecentMap extends Map {
  /** @param {number} capacity */
  constructor(capacity) {
    super();
    this.capacity = capacity;
  }

  /** @param {K} key @param {V} value */
  set(key, value) {
    this.delete(key);
    if (this.size === this.capacity) this.delete(/** @type {K} */ (this.keys().next().value));
    return super.set(key, value);
  }
}
