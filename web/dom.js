// Rendering. A view is a tree of element descriptions, and rendering patches the DOM to match it, so that focus, text
// selection and clicks survive a refresh. Strings only ever become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "line", "path", "pattern", "rect", "text", "title"]);

/** Describes an element. An attribute named on<event> is a handler; false, null and undefined are omitted. */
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
    else if (isOmitted(value)) element.removeAttribute(name);
    else element.setAttribute(name, value === true ? "" : value);
  }
  renderedAttributes.set(element, attributes);
}

export function renderChildren(parent, ...children) {
  // An omitted child keeps its position as an empty text node, so that its siblings keep their elements.
  const descriptions = children.flat(Infinity).map((child) => (isOmitted(child) ? "" : child));
  let node = parent.firstChild;
  for (const description of descriptions) {
    if (!node || node.localName !== description.tag) {
      const replacement = createNode(description);
      if (node) node.replaceWith(replacement);
      else parent.append(replacement);
      node = replacement;
    }
    if (description.tag) {
      patchAttributes(node, description.attributes);
      renderChildren(node, description.children);
    } else if (node.data !== String(description)) {
      node.data = description;
    }
    node = node.nextSibling;
  }
  while (parent.childNodes.length > descriptions.length) parent.lastChild.remove();
}
