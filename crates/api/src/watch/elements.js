// Builds the page's elements. Everything from the server becomes a text node, never markup.

/** @type {(namespace: string) => (tag: string, attributes: object, ...children: any[]) => Element} */
const maker = (namespace) => (tag, attributes, ...children) => {
  const element = document.createElementNS(namespace, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
};
export const html = maker("http://www.w3.org/1999/xhtml");
export const svg = maker("http://www.w3.org/2000/svg");

/** @type {(id: string, ...children: any[]) => void} */
export const fill = (id, ...children) => document.getElementById(id).replaceChildren(...children);
/** @type {(value: number) => string} */
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @type {(unixMs: number) => string} */
export const time = (unixMs) => `${new Date(unixMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
/** @type {(id: string, isShown: boolean) => void} */
export const show = (id, isShown) => void (document.getElementById(id).hidden = !isShown);
