// The pages about the two sites: their nodes, their failed-over volumes and their events.

import { createSiteQueries, getResource } from "./api.js";
import { renderAlerts, renderBadge, renderCard, renderName, renderProse, renderTable } from "./components.js";
import { describeElement } from "./dom.js";
import { EventTable, compareEvents, parseEvents } from "./events.js";
import { ExportTable } from "./exports.js";
import { compareNames, formatLabel, formatNames, formatSize } from "./format.js";
import { PRESENCES, compareHosts, renderPresenceBadge } from "./health.js";
import { PagedTable } from "./paged_table.js";
import { isPermitted } from "./session.js";
import { View } from "./view.js";

const EVENT_LIMIT = 1000;
const PAGE_SIZE = 50;

function renderApplianceState(appliance) {
  if (!appliance.alive) return renderBadge("critical", appliance.version_mismatch ? "other version" : "down");
  return appliance.draining ? renderBadge("warning", "draining") : renderBadge("ok", "up");
}

const APPLIANCE_COLUMNS = {
  Appliance: (appliance) => renderName(appliance.name),
  State: renderApplianceState,
  Version: (appliance) => formatLabel(appliance.version),
  Address: (appliance) => renderName(appliance.address),
  Groups: (appliance) => appliance.group_count,
  Copies: (appliance) => appliance.copy_count,
};

function renderAppliances(title, result) {
  const compareAppliances = (left, right) => left.alive - right.alive || compareNames(left.name, right.name);
  return renderCard(title, renderTable(result?.appliances.toSorted(compareAppliances), APPLIANCE_COLUMNS));
}

const HOST_COLUMNS = {
  Host: (host) => renderName(host.name),
  State: (host) => renderPresenceBadge(host.presence),
  Version: (host) => formatLabel(host.version),
  Volumes: (host) => host.volume_count || "–",
  Size: (host) => formatSize(host.size_bytes || undefined),
  Groups: (host) => host.groups.length > 0 && renderProse(formatNames(host.groups)),
  "Unprotected volumes": (host) =>
    host.unprotected_volumes.length > 0 && renderProse(formatNames(host.unprotected_volumes)),
};

/** Adds each host's most severe presence in any group. Without the source site's inventory, the groups still name hosts. */
function listHosts(inventory = [], statuses = []) {
  const hosts = new Map(inventory.map((host) => [host.name, { ...host, groups: new Set(host.groups), presences: [] }]));
  for (const status of statuses) {
    const standbyHosts = (status.standby?.hosts ?? [])
      .filter((entry) => entry.standby_host)
      .map((entry) => ({ name: entry.standby_host, presence: entry.presence }));
    for (const { name, presence } of [...status.hosts, ...standbyHosts]) {
      if (!hosts.has(name)) hosts.set(name, { name, groups: new Set(), presences: [], unprotected_volumes: [] });
      hosts.get(name).groups.add(status.group);
      hosts.get(name).presences.push(presence);
    }
  }
  const addPresence = ({ groups, presences, ...host }) => ({
    ...host,
    groups: [...groups].sort(compareNames),
    presence:
      PRESENCES.find((presence) => presences.includes(presence)) ?? (groups.size > 0 ? "unknown" : "in no group"),
  });
  return [...hosts.values()].map(addPresence).sort(compareHosts);
}

function getHostSearchText({ name, presence, version, groups, unprotected_volumes: volumes }) {
  return [name, presence, version, groups, volumes, volumes.length > 0 ? "unprotected" : ""].join(" ");
}

export class NodeView extends View {
  title = "Nodes";
  queries = {
    ...createSiteQueries("/v1/appliances"),
    ...(isPermitted("host.list") && { hosts: () => getResource("/v1/summaries/hosts") }),
    groups: () => getResource("/v1/summaries/groups"),
  };
  hostTable = new PagedTable("hosts", PAGE_SIZE, getHostSearchText);

  render() {
    const { source, recovery, hosts, groups } = this.results;
    const hostRows = this.hostTable.renderRows(listHosts(hosts?.hosts, groups?.groups), HOST_COLUMNS);
    return [
      describeElement(
        "div",
        { class: "columns" },
        this.markIfOld("source", renderAppliances("Source appliances", source)),
        this.markIfOld("recovery", renderAppliances("Recovery appliances", recovery)),
      ),
      this.markIfOld("groups", renderCard("Hosts", hostRows)),
    ];
  }
}

export class VolumeView extends View {
  title = "Failed-over volumes";
  queries = { volumes: () => getResource("/v1/summaries/exports") };
  table = new ExportTable(PAGE_SIZE);

  render() {
    if (!this.results.volumes) return null;
    const { groups, list_unconfirmed: isUnconfirmed } = this.results.volumes;
    const volumes = groups
      .toSorted((left, right) => compareNames(left.group, right.group))
      .flatMap(({ group, volumes }) => volumes.map((volume) => ({ ...volume, group })));
    const unknownGroups = groups.filter((status) => status.state === "unknown").map((status) => status.group);
    const warnings = [
      unknownGroups.length > 0 &&
        `Volumes may be missing, because the state of ${formatNames(unknownGroups)} is unknown.`,
      isUnconfirmed && "Volumes may be missing, because this appliance cannot confirm the list of groups.",
    ];
    const table = this.table.renderVolumesOfGroups(volumes, "No group is failed over.");
    return this.markIfOld("volumes", renderCard(this.title, renderAlerts("warning", warnings.filter(Boolean)), table));
  }
}

export class EventView extends View {
  title = "Events";
  queries = createSiteQueries("/v1/events", { limit: EVENT_LIMIT });
  table = new EventTable(PAGE_SIZE);

  render() {
    // Each result is parsed once. A command's start and end are in the same site's list.
    const lists = Object.values(this.results).map((result) => (result.parsedEvents ??= parseEvents(result.events)));
    const events = lists.flat().sort(compareEvents);
    return renderCard("Events of both sites", this.table.renderEvents(events, { hasGroupColumn: true }));
  }
}
