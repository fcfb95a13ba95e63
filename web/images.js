// A group's test images and salvage images.

import { renderRowButtons } from "./action_buttons.js";
import { createCloseImageAction, createDeleteSalvageAction, createOpenSalvageAction } from "./actions.js";
import { renderBadge, renderCard, renderTable } from "./components.js";
import { describeElement } from "./dom.js";
import { ExportTable } from "./exports.js";
import { formatCount, formatDuration, formatLabel, formatSize, formatTime } from "./format.js";
import { findSalvageDeletionRefusal } from "./refusals.js";

export class ImageList {
  exportTables = new Map(); // By image id.

  constructor(picker) {
    this.picker = picker;
  }

  renderImage(image) {
    if (!this.exportTables.has(image.image)) this.exportTables.set(image.image, new ExportTable());
    const renderFact = (...children) => describeElement("span", null, children);
    return describeElement(
      "article",
      { "data-key": image.image },
      describeElement(
        "div",
        { class: "toolbar facts" },
        describeElement("strong", null, image.image),
        image.revoked && renderBadge("critical", "revoked"),
        image.provisional && renderBadge("warning", "provisional"),
        image.salvage
          ? renderFact(`Salvage image ${image.salvage}`)
          : [renderFact("Point ", this.picker.renderPointLink(image.point)), renderFact(formatTime(image.time, 3))],
        image.operator && renderFact(`Opened by ${image.operator}`),
        Number.isFinite(image.expires_in_seconds) &&
          renderFact(`Expires in ${formatDuration(image.expires_in_seconds)}`),
        renderRowButtons({ action: createCloseImageAction(this.picker.group, image) }),
      ),
      describeElement(
        "details",
        null,
        describeElement("summary", null, formatCount(image.volumes.length, "NBD URI")),
        this.exportTables.get(image.image).renderVolumes(image.volumes),
      ),
    );
  }

  renderImages(images) {
    return renderCard(
      "Test images",
      images.map((image) => this.renderImage(image)),
    );
  }
}

export function renderSalvages(group, salvages, status, images) {
  const columns = {
    Salvage: (salvage) => [salvage.salvage, salvage.revoked && renderBadge("critical", "revoked")],
    Created: (salvage) => formatTime(salvage.time),
    Cause: (salvage) => formatLabel(salvage.cause),
    Saved: (salvage) => formatSize(salvage.saved_bytes),
    "": ({ salvage, revoked }) =>
      renderRowButtons(
        { label: "Open", action: createOpenSalvageAction(group, salvage), isDisabled: revoked },
        {
          label: "Delete",
          action: createDeleteSalvageAction(group, salvage, findSalvageDeletionRefusal(status, salvage, images)),
        },
      ),
  };
  return renderCard("Salvage images", renderTable(salvages, columns, { getKey: (salvage) => salvage.salvage }));
}
