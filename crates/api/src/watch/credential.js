// The reader's macaroon or token. It is asked for only over TLS, and goes only to the page's own host.

import { fill, show } from "./elements.js";

const KEY = "credential";
const MAX_BYTES = 7 << 10;
const MALFORMED = "that is neither a macaroon nor a token";
const link = /** @type {HTMLAnchorElement} */ (document.getElementById("private-page"));
/** The host says so, since a proxy may put TLS before the health port too. */
export const isPrivate = location.protocol === "https:" && !link.dataset.port;

/** The host does not take the credential for this request. */
export class Refusal extends Error {}

const credential = () => (isPrivate ? sessionStorage.getItem(KEY) : null);
export const isLocked = () => isPrivate && !credential();

/** The JSON at `path`, and the time by the host's clock.
 * @param {string} path @param {number} withinMs */
export async function ask(path, withinMs) {
  const macaroon = credential();
  const response = await fetch(path, {
    headers: macaroon ? { macaroon } : {},
    cache: "no-store",
    redirect: "error",
    signal: AbortSignal.timeout(withinMs),
  });
  const answer = await response.json();
  if (macaroon !== credential()) throw new Error("the credential has changed");
  if (!response.ok) throw new ([401, 403].includes(response.status) ? Refusal : Error)(answer.message);
  return { answer, nowMs: Date.parse(response.headers.get("date")) };
}

/** Shows either the status or the form.
 * @param {boolean} isAdmitted @param {string} [refusal] */
export function showAccess(isAdmitted, refusal) {
  show("status", isAdmitted);
  show("sign-in", isPrivate && !isAdmitted);
  show("sign-out", Boolean(credential()));
  const text = refusal ? `Refused: ${refusal}` : "";
  // A screen reader speaks each change.
  if (document.getElementById("refusal").textContent !== text) fill("refusal", text);
}

/** @type {(bytes: Iterable<number>) => string} */
const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
/** @type {(text: string) => string} */
const hexOfText = (text) => hex(Array.from(text, (letter) => letter.charCodeAt(0)));

/** The API takes a file's bytes in hex, and a token's file is itself 64 hex digits.
 * @param {string} text */
function parse(text) {
  if (/^[0-9a-f]{64}$/i.test(text)) return hexOfText(text);
  if (/^[0-9a-f]+$/i.test(text)) return text;
  try {
    return hexOfText(atob(text.replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    return "";
  }
}

/** Sets up the form, or on the health port the link to it.
 * @param {(refusal?: string) => void} lock Takes away all that a credential has shown. */
export function offerSignIn(lock) {
  if (!isPrivate) {
    link.href = `https://${location.hostname}:${link.dataset.port}/`;
    return show("elsewhere", true);
  }
  const form = /** @type {HTMLFormElement} */ (document.getElementById("sign-in"));
  const [file, pasted] = form.querySelectorAll("input");
  const take = (/** @type {string} */ digits) => {
    const isPlausible = digits.length > 0 && digits.length <= 2 * MAX_BYTES;
    if (isPlausible) sessionStorage.setItem(KEY, digits);
    else sessionStorage.removeItem(KEY);
    form.reset();
    lock(isPlausible ? undefined : MALFORMED);
  };
  file.onchange = async () => {
    const start = await file.files[0]?.slice(0, MAX_BYTES + 1).arrayBuffer();
    if (start) take(hex(new Uint8Array(start)));
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    take(parse(pasted.value.replace(/\s/g, "")));
  };
  document.getElementById("sign-out").onclick = () => {
    sessionStorage.removeItem(KEY);
    lock();
  };
  if (isLocked()) lock();
}
