// The signed-in user and their permissions.

import { getResource } from "./api.js";

export const session = await getResource("/v1/session");

/** `operation` is the name of an admin operation. The server checks the group, and lists only permitted groups. */
export function isPermitted(operation) {
  return session.operations.includes(operation);
}
