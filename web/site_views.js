// The pages about the two sites: their nodes and their events.

import { createSiteQueries, getResource } from "./api.js";
import { renderBadge, renderCard, renderEvents, renderName, renderProse, renderTable } from "./components.js";
import { describeElement } from "./dom.js";
import { formatSize } from "./format.js";
import { renderPresenceBadge } from "./health.js";
import { View } from "./view.js";

const EVENT_LIMIT = 200;
// The most severe first.
const PRESENCES = ["silent", "unknown", "stopped", "attached", "in no group"];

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
        Appliance: (appliance) => renderName(appliance.name),
        State: renderApplianceState,
        Address: (appliance) => renderName(appliance.address),
        Groups: (appliance) => appliance.group_count,
        Copies: (appliance) => appliance.copy_count,
      },
    ),
  );
}

const HOST_COLUMNS = {
  Host: (host) => renderName(host.name),
  State: (host) => renderPresenceBadge(host.presence),
  Volumes: (host) => host.volumes.length || "–",
  Size: (host) => formatSize(host.volumes.reduce((bytes, volume) => bytes + volume.size_bytes, 0) || undefined),
  Groups: (host) => renderName([...new Set(host.volumes.flatMap((volume) => volume.group ?? []))].join(", ")),
  "Unprotected volumes": (host) =>
    renderProse(host.volumes.flatMap((volume) => (volume.group ? [] : volume.name)).join(", ")),
};

/** Adds each host's most severe presence in any group. Without the source site's inventory, the groups still name hosts. */
function listHosts(inventory = [], groups = []) {
  const members = groups.flatMap((status) => status.hosts ?? []);
  const hosts = [...new Set([...inventory, ...members].map((host) => host.name))].map((name) => {
    const volumes = inventory.find((host) => host.name === name)?.volumes ?? [];
    const presence = PRESENCES.find((candidate) =>
      members.some((host) => host.name === name && host.presence === candidate),
    );
    return {
      name,
      volumes,
      presence: presence ?? (volumes.some((volume) => volume.group) ? "unknown" : "in no group"),
    };
  });
  return hosts.sort((left, right) => PRESENCES.indexOf(left.presence) - PRESENCES.indexOf(right.presence));
}

export class NodeView extends View {
  title = "Nodes";
  queries = {
    ...createSiteQueries("/v1/appliances"),
    hosts: () => getResource("/v1/hosts"),
    groups: () => getResource("/v1/groups"),
  };

  render() {
    const { source, recovery, hosts, groups } = this.results;
    return [
      describeElement(
        "div",
        { class: "columns" },
        this.markIfOld("source", renderAppliances("Source appliances", source)),
        this.markIfOld("recovery", renderAppliances("Recovery appliances", recovery)),
      ),
      this.markIfOld("groups", renderCard("Hosts", renderTable(listHosts(hosts?.hosts, groups?.groups), HOST_COLUMNS))),
    ];
  }
}

export class EventView extends View {
  title = "Events";
  queries = createSiteQueries("/v1/events", { limit: EVENT_LIMIT });

  render() {
    const events = Object.values(this.results).flatMap((result) => result.events);
    events.sort((left, right) => right.time.localeCompare(left.time));
    return renderCard("Events of both sites", renderEvents(events.slice(0, EVENT_LIMIT)));
  }
}
