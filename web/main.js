// The page frame and the routing by URL fragment.

import { deleteResource, getResource } from "./api.js";
import { renderAlerts } from "./components.js";
import { describeElement, renderChildren } from "./dom.js";
import { GroupView } from "./group_view.js";
import { Overview } from "./overview.js";
import { EventView, NodeView } from "./site_views.js";

const AGE_REFRESH_INTERVAL_MS = 1000;
const PAGES = [
  { fragment: "#/", label: "Groups", viewClass: Overview },
  { fragment: "#/nodes", label: "Nodes", viewClass: NodeView },
  { fragment: "#/events", label: "Events", viewClass: EventView },
];

const page = document.getElementById("page");
const session = await getResource("/v1/session");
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
  const alerts = [renderAlerts("critical", view.listErrors()), renderAlerts("warning", linkWarnings)];
  renderChildren(page, renderHeader(), describeElement("main", null, alerts, content));
}

function openCurrentView() {
  if (view) view.isClosed = true;
  // Names need no percent-decoding, and the server refuses anything that is not a name.
  const group = location.hash.match(/^#\/groups\/(.+)$/)?.[1];
  view = group ? new GroupView(session, renderPage, group) : new (findCurrentPage().viewClass)(session, renderPage);
  document.title = `${view.title} · Tidemark`;
  page.replaceChildren();
  renderPage();
  view.startPolling();
}

window.addEventListener("hashchange", openCurrentView);
window.addEventListener("resize", renderPage);
// Results become old without any event.
document.addEventListener("visibilitychange", renderPage);
setInterval(renderPage, AGE_REFRESH_INTERVAL_MS);
openCurrentView();
