// Values that survive a reload of the tab.

/** Raise it when the shape of a stored value changes. */
const STORAGE_VERSION = 2;

/**
 * The key includes the operator's name, so that whoever signs in next inherits nothing.
 * @template T @param {import("./api.js").Operator} operator @param {string} name @param {T} defaultValue
 */
export function openStoredValue(operator, name, defaultValue) {
  const key = `gerrow-v${STORAGE_VERSION}/${name}/${operator.name}`;
  return {
    /** @returns {T} */
    loadValue: () => JSON.parse(sessionStorage.getItem(key) ?? "null") ?? defaultValue,
    /** Returns false, and keeps the old value, if the storage is full. @param {T} value */
    storeValue(value) {
      try {
        sessionStorage.setItem(key, JSON.stringify(value));
        return true;
      } catch {
        return false;
      }
    },
  };
}
