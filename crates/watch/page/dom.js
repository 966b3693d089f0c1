// Building elements. Strings only ever become text nodes or attribute values, so names stay text.

export const byId = (id) => document.getElementById(id);

function build(element, { style, onclick, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null && value !== false) element.setAttribute(name, value);
  }
  for (const [name, value] of Object.entries(style ?? {})) element.style.setProperty(name, value);
  if (onclick) {
    element.tabIndex = 0;
    element.onclick = onclick;
    element.onkeydown = (event) => {
      if (event.key !== "Enter" && event.key !== " ") return;
      event.preventDefault();
      onclick();
    };
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

export const html = (tag, attributes, ...children) =>
  build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const tip = (...lines) => svg("title", {}, present(lines).join("\n"));

// Changes only what differs, so that a redraw keeps the focus, a selection or an open tooltip.
export function show(id, ...children) {
  patch(
    byId(id),
    present(children).map((child) => (child instanceof Node ? child : new Text(child))),
  );
}

function patch(parent, nodes) {
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
  nodes.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) return parent.append(node);
    if (old.nodeName !== node.nodeName) return old.replaceWith(node);
    if (node instanceof Text) return old.data === node.data || (old.data = node.data);
    for (const name of old.getAttributeNames()) node.hasAttribute(name) || old.removeAttribute(name);
    for (const { name, value } of node.attributes) {
      if (old.getAttribute(name) === value) continue;
      if (name === "style") old.style.cssText = value;
      else old.setAttribute(name, value);
    }
    Object.assign(old, { onclick: node.onclick, onkeydown: node.onkeydown });
    patch(old, [...node.childNodes]);
  });
}

export const table = (headings, rows) =>
  html(
    "table",
    {},
    html(
      "tr",
      {},
      headings.map((heading) => html("th", {}, heading)),
    ),
    rows.map((cells) =>
      html(
        "tr",
        {},
        cells.map((cell) => html("td", {}, cell)),
      ),
    ),
  );
