// @moq/net 0.3.4 races each frame against the `closed` of its track and of its group. Every race leaves a waiter on
// both until they close, which for a watch and for its one group of notices is never: 450 bytes a frame.
import * as Moq from "@moq/net";

/** Ends a copy of a group when the next copy has begun. */
export class Overtaken extends Error {}

const mended = new WeakSet<Moq.Track.Producer>();

/** Subscribes to a track, and keeps no memory for the frames that have been read. */
export function subscribe(broadcast: Moq.Broadcast.Consumer, name: string, options?: Moq.Track.Subscription): Moq.Track.Subscriber {
  // Only this call shows the track's producer. The hook is gone before anything else can run.
  const { prototype } = Moq.Track.Producer;
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const usual = prototype.subscribe;
  prototype.subscribe = function (...args) {
    mend(this);
    return usual.apply(this, args);
  };
  try {
    return broadcast.subscribe(name, options);
  } finally {
    prototype.subscribe = usual;
  }
}

/** Once groups come, only those races wait. A group has one at a time, and closes with its track, so one waiter each is enough. */
function mend(track: Moq.Track.Producer): void {
  if (mended.has(track)) return;
  mended.add(track);
  const write = track.writeGroup.bind(track);
  let open: Moq.Group.Producer[] = [];
  track.writeGroup = (group) => {
    // On WebTransport a second copy can overtake the reset of the first, and @moq/net would throw it away.
    open = open.filter(({ closed }) => closed.peek() === undefined);
    open.find(({ sequence }) => sequence === group.sequence)?.close(new Overtaken());
    open.push(group);
    write(group);
    for (const { closed } of [track, group]) if (!Object.hasOwn(closed, "then")) keepOneWaiter(closed);
  };
}

function keepOneWaiter(closed: Moq.Track.Producer["closed"]): void {
  let forget: (() => void) | undefined;
  closed.then = (...handlers) =>
    new Promise<Error | null>((resolve) => {
      const outcome = closed.peek();
      forget?.();
      if (outcome !== undefined) resolve(outcome);
      else forget = closed.changed((value) => resolve(value ?? null));
    }).then(...handlers);
}
