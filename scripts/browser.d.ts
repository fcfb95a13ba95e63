// Browser features that the dashboard uses and that Debian 12's TypeScript 4.8 does not declare. For scripts/lint.
interface Array<T> {
  findLast(predicate: (element: T) => unknown): T | undefined;
}
interface HTMLDialogElement {
  oncancel: () => boolean;
}
