// The pages about the two sites: their nodes and their events.

import { getResource } from "./api.js";
import { renderBadge, renderCard, renderEvents, renderTable } from "./components.js";
import { describeElement } from "./dom.js";
import { formatSize } from "./format.js";
import { View } from "./view.js";

const EVENT_LIMIT = 200;

function querySites(path, parameters) {
  return {
    source: () => getResource(path, { ...parameters, site: "source" }),
    recovery: () => getResource(path, { ...parameters, site: "recovery" }),
  };
}

function renderApplianceState(appliance) {
  if (!appliance.alive) return renderBadge("critical", "down");
  return appliance.draining ? renderBadge("warning", "draining") : renderBadge("ok", "up");
}

function renderAppliances(title, result) {
  return renderCard(
    title,
    renderTable(
      result?.appliances.toSorted((left, right) => left.alive - right.alive),
      {
        Appliance: (appliance) => appliance.name,
        State: renderApplianceState,
        Address: (appliance) => appliance.address,
        Groups: (appliance) => appliance.group_count,
        Copies: (appliance) => appliance.copy_count,
      },
    ),
  );
}

const HOST_COLUMNS = {
  Host: (host) => host.name,
  Volumes: (host) => host.volumes.length,
  Size: (host) => formatSize(host.volumes.reduce((bytes, volume) => bytes + volume.size_bytes, 0)),
  Groups: (host) => [...new Set(host.volumes.flatMap((volume) => volume.group ?? []))].join(", "),
  "Unprotected volumes": (host) =>
    describeElement(
      "span",
      { class: "prose" },
      host.volumes.flatMap((volume) => (volume.group ? [] : volume.name)).join(", "),
    ),
};

export class NodeView extends View {
  title = "Nodes";
  queries = { ...querySites("/v1/appliances"), hosts: () => getResource("/v1/hosts") };

  render() {
    return [
      describeElement(
        "div",
        { class: "columns" },
        renderAppliances("Source appliances", this.results.source),
        renderAppliances("Recovery appliances", this.results.recovery),
      ),
      renderCard("Hosts", renderTable(this.results.hosts?.hosts, HOST_COLUMNS)),
    ];
  }
}

export class EventView extends View {
  title = "Events";
  queries = querySites("/v1/events", { limit: EVENT_LIMIT });

  render() {
    const events = Object.values(this.results).flatMap((result) => result.events);
    events.sort((left, right) => right.time.localeCompare(left.time));
    return renderCard("Events of both sites", renderEvents(events.slice(0, EVENT_LIMIT)));
  }
}
