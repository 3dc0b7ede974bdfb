// The confirmation of a non-repeatable command, a large change, or a setpoint for several aircraft.

import { findElement } from "./dom.js";

const dialog = findElement("#confirm-dialog", HTMLDialogElement);
const REFRESH_PERIOD_MS = 100;

/**
 * Returns whether the operator confirmed. With `aircraft`, the operator must type that number first.
 * @param {{title: string, paragraphs: Element[], confirmLabel: string, aircraft?: number}} content
 */
export async function requestConfirmation({ title, paragraphs, confirmLabel, aircraft }) {
  const input = findElement("#confirm-aircraft", HTMLInputElement);
  const confirmButton = findElement("#confirm-send", HTMLButtonElement);
  findElement("#confirm-title", HTMLElement).textContent = title;
  findElement("#confirm-text", HTMLElement).replaceChildren(...paragraphs);
  findElement("#confirm-back", HTMLButtonElement).onclick = closeConfirmation;
  findElement("label", HTMLElement, dialog).hidden = aircraft === undefined;
  confirmButton.textContent = confirmLabel;
  confirmButton.disabled = aircraft !== undefined;
  input.oninput = () => (confirmButton.disabled = input.value.trim() !== String(aircraft));
  input.value = dialog.returnValue = "";
  // The focus goes to the input or to Back, so a repeated Enter never confirms.
  dialog.showModal();
  await new Promise((resolve) => (dialog.onclose = resolve));
  return dialog.returnValue === "confirmed";
}

/**
 * As `requestConfirmation`, for a text that follows the aircraft while the dialog is open.
 * @param {{title: string, confirmLabel: string, aircraft?: number}} content @param {() => Element[]} createParagraphs
 */
export async function requestLiveConfirmation(content, createParagraphs) {
  const text = findElement("#confirm-text", HTMLElement);
  const timer = setInterval(() => {
    const paragraphs = createParagraphs();
    if (paragraphs.map((paragraph) => paragraph.textContent).join("") === text.textContent) return;
    text.replaceChildren(...paragraphs);
    if (content.aircraft !== undefined) clearConfirmation();
  }, REFRESH_PERIOD_MS);
  return requestConfirmation({ ...content, paragraphs: createParagraphs() }).finally(() => clearInterval(timer));
}

/** Makes the operator type the aircraft's number again, after the dialog's text has changed. */
export function clearConfirmation() {
  const input = findElement("#confirm-aircraft", HTMLInputElement);
  input.value = "";
  input.focus();
  findElement("#confirm-send", HTMLButtonElement).disabled = true;
}

export function closeConfirmation() {
  dialog.close();
}
