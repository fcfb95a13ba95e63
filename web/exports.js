// Tables of volumes with their NBD URIs.

import { renderCopyableText, renderGroupLink, renderName } from "./components.js";
import { describeElement } from "./dom.js";
import { PagedTable } from "./paged_table.js";

const COLUMNS = {
  Volume: (volume) => renderName(volume.name),
  "NBD URI": (volume) => renderCopyableText(volume.nbd_uri),
};
const GROUP_COLUMNS = {
  Group: (volume) => renderGroupLink(volume.group),
  Host: (volume) => renderName(volume.host),
  ...COLUMNS,
};

function downloadVolumeList(volumes) {
  const lines = volumes.map(({ group, host, name, nbd_uri: uri }) => `${[group, host, name, uri].join("\t")}\n`);
  const href = URL.createObjectURL(new Blob(lines, { type: "text/tab-separated-values" }));
  Object.assign(document.createElement("a"), { href, download: "volumes.tsv" }).click();
  URL.revokeObjectURL(href);
}

export class ExportTable extends PagedTable {
  constructor(pageSize = 10) {
    super("volumes", pageSize, ({ group = "", host, name }) => `${group} ${host} ${name}`);
  }

  renderVolumes(volumes) {
    return this.renderRows(volumes, COLUMNS);
  }

  /** Each volume also has a `group`. */
  renderVolumesOfGroups(volumes, emptyText) {
    const onclick = () => downloadVolumeList(this.filterRows(volumes));
    return this.renderRows(volumes, GROUP_COLUMNS, {
      controls: describeElement("button", { onclick }, "Download list"),
      getKey: ({ group, name }) => `${group} ${name}`,
      emptyText,
    });
  }
}
