// The URL's fragment holds the view and its filters: `#/commands?aircraft=7&state=lost`.

export function getRoute() {
  const [path, ...queryParts] = location.hash.slice(1).split("?");
  return { path: path || "/", parameters: new URLSearchParams(queryParts.join("?")) };
}

/** Replaces the current history entry, so that Back leaves the view and does not undo one keystroke.
 * @param {URLSearchParams} parameters */
export function storeParameters(parameters) {
  const query = String(parameters);
  history.replaceState(null, "", `#${getRoute().path}${query && "?"}${query}`);
}

/** Fills the named fields of `form` from the URL, and writes each edit to the URL before it calls `handleChange`.
 * @param {Element} form @param {() => void} handleChange */
export function bindFilterForm(form, handleChange) {
  const fields = [
    .../** @type {NodeListOf<HTMLInputElement | HTMLSelectElement>} */ (form.querySelectorAll("input, select")),
  ];
  for (const field of fields) field.value = getRoute().parameters.get(field.name) ?? "";
  form.addEventListener("submit", (event) => event.preventDefault());
  form.addEventListener("input", () => {
    const entries = fields.map(({ name, value }) => [name, value]);
    storeParameters(new URLSearchParams(entries.filter(([, value]) => value)));
    handleChange();
  });
}
