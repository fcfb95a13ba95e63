// The page frame and the routing by URL fragment.

import { deleteResource } from "./api.js";
import { renderAlerts } from "./components.js";
import { RENDER_EVENT, describeElement, renderChildren } from "./dom.js";
import { GroupView } from "./group_view.js";
import { renderNotifications } from "./notifications.js";
import { Overview } from "./overview.js";
import { parseGroupFragment } from "./routes.js";
import { session } from "./session.js";
import { EventView, NodeView, VolumeView } from "./site_views.js";

const AGE_REFRESH_INTERVAL_MS = 1000;
const PAGES = [
  { fragment: "#/", label: "Groups", viewClass: Overview },
  { fragment: "#/nodes", label: "Nodes", viewClass: NodeView },
  { fragment: "#/volumes", label: "Volumes", viewClass: VolumeView },
  { fragment: "#/events", label: "Events", viewClass: EventView },
];

const page = document.getElementById("page");
const linkWarnings =
  location.search === "?link=invalid"
    ? [`That link was used or has expired. You are still signed in as ${session.principal} (${session.role}).`]
    : [];
let view = null;

function findCurrentPage() {
  return PAGES.find(({ fragment }) => fragment === location.hash) ?? PAGES[0];
}

async function signOut() {
  await deleteResource("/v1/session");
  location.reload();
}

function renderHeader() {
  const renderLink = (entry) =>
    describeElement("a", { href: entry.fragment, "aria-current": entry === findCurrentPage() && "page" }, entry.label);
  return describeElement(
    "header",
    null,
    describeElement(
      "a",
      { class: "brand", href: "#/" },
      describeElement("img", { src: "/icon.svg", alt: "" }),
      "Tidemark",
    ),
    describeElement("nav", null, PAGES.map(renderLink)),
    describeElement(
      "span",
      { class: "muted" },
      `${session.appliance} · ${session.site} site · ${session.principal} (${session.role})`,
    ),
    describeElement("button", { onclick: signOut }, "Sign out"),
  );
}

function renderPage() {
  const content = view.render();
  const alerts = [view.renderErrors(), renderAlerts("warning", linkWarnings)];
  renderChildren(page, renderHeader(), describeElement("main", null, alerts, content), renderNotifications());
  view.finishRendering();
}

function openView(newView) {
  if (view) view.isClosed = true;
  view = newView;
  document.title = `${view.title} · Tidemark`;
  page.replaceChildren();
  renderPage();
  view.startPolling();
}

function openCurrentView() {
  const { group, at } = parseGroupFragment();
  if (!group) return openView(new (findCurrentPage().viewClass)());
  if (view?.group !== group || !at) openView(new GroupView(group));
  if (at) view.picker.revealPoint(at);
}

// The browser would restore its own position after the page has scrolled to the selected point.
history.scrollRestoration = "manual";
window.addEventListener(RENDER_EVENT, renderPage);
window.addEventListener("hashchange", openCurrentView);
window.addEventListener("resize", renderPage);
// Results become old without any event.
document.addEventListener("visibilitychange", renderPage);
setInterval(renderPage, AGE_REFRESH_INTERVAL_MS);
openCurrentView();
