export type { Early, Event, Frame, Group, Signal } from "./event.ts";
export { Viewer, type ViewerOptions } from "./viewer.ts";
export type { Watch, WatchOptions } from "./watch.ts";
