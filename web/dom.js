// Rendering. A view is a tree of element descriptions, and rendering patches the DOM to match it, so that focus, text
// selection and clicks survive a refresh. Strings only ever become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "line", "path", "pattern", "rect", "text", "title"]);

export const RENDER_EVENT = "renderrequest";

/** Renders the page and the open dialogs before it returns. */
export function requestRender() {
  window.dispatchEvent(new Event(RENDER_EVENT));
}

/**
 * Describes an element. An attribute named on<event> is a handler; false, null and undefined are omitted. An element
 * with a "data-key" that is unique among its siblings keeps its DOM node when its position changes.
 */
export function describeElement(tag, attributes, ...children) {
  return { tag, attributes: attributes ?? {}, children };
}

function isOmitted(value) {
  return value === false || value === null || value === undefined;
}

function createNode(description) {
  if (!description.tag) return document.createTextNode("");
  return SVG_TAGS.has(description.tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", description.tag)
    : document.createElement(description.tag);
}

const renderedAttributes = new WeakMap();

function patchAttributes(element, attributes) {
  const previous = renderedAttributes.get(element) ?? {};
  for (const name of Object.keys({ ...previous, ...attributes })) {
    const value = attributes[name];
    if (value === previous[name]) continue;
    if (name.startsWith("on")) element[name] = value ?? null;
    else if (name === "checked")
      element.checked = Boolean(value); // The attribute is only the initial state.
    else if (isOmitted(value)) element.removeAttribute(name);
    else element.setAttribute(name, value === true ? "" : value);
  }
  renderedAttributes.set(element, attributes);
}

/** Returns a node for each description: the child with its key, else the next child without a key, else a new one. */
function matchNodes(parent, descriptions) {
  const children = [...parent.childNodes];
  const keyedNodes = new Map(children.map((node) => [node.dataset?.key, node]));
  const unkeyedNodes = children.filter((node) => node.dataset?.key === undefined).values();
  return descriptions.map((description) => {
    const key = description.attributes?.["data-key"];
    const node = key === undefined ? unkeyedNodes.next().value : keyedNodes.get(key);
    keyedNodes.delete(key);
    return node && node.localName === description.tag ? node : createNode(description);
  });
}

export function renderChildren(parent, ...children) {
  // An omitted child keeps its position as an empty text node, so that its siblings keep their elements.
  const descriptions = children.flat(Infinity).map((child) => (isOmitted(child) ? "" : child));
  const nodes = matchNodes(parent, descriptions);
  const retainedNodes = new Set(nodes);
  for (const node of [...parent.childNodes]) if (!retainedNodes.has(node)) node.remove();
  let nextNode = parent.firstChild;
  for (const [index, node] of nodes.entries()) {
    if (node !== nextNode) insertNode(parent, node, nextNode);
    nextNode = node.nextSibling;
    const description = descriptions[index];
    if (description.tag) {
      patchAttributes(node, description.attributes);
      renderChildren(node, description.children);
    } else if (node.data !== String(description)) {
      node.data = description;
    }
  }
}

/** Moving a node removes the focus from it. */
function insertNode(parent, node, nextNode) {
  const focusedElement = parent.ownerDocument.activeElement;
  parent.insertBefore(node, nextNode);
  if (node.contains(focusedElement)) focusedElement.focus({ preventScroll: true });
}
