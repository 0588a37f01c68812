/** Times for the page, whose own timers run only once a second, or once a minute, while its tab is hidden. */
const script = `
  const timers = new Map();
  onmessage = ({ data: [id, ms] }) => {
    clearTimeout(timers.get(id));
    if (ms === undefined) timers.delete(id);
    else timers.set(id, setTimeout(() => postMessage(id), ms));
  };`;

const waiting = new Map<number, () => void>();
let lastId = 0;
/** Null where there can be none. */
let worker: Worker | null | undefined;

function startWorker(): Worker | null {
  try {
    const started = new Worker(URL.createObjectURL(new Blob([script], { type: "text/javascript" })));
    started.onmessage = ({ data }: MessageEvent<number>) => waiting.get(data)?.();
    return started;
  } catch {
    return null; // Node has none, and a page's security policy may forbid them.
  }
}

/** Like `setTimeout`, but on time in a hidden tab too. It returns the function that cancels it. */
export function after(ms: number, action: () => void): () => void {
  if (worker === undefined) worker = startWorker();
  const id = ++lastId;
  const cancel = (): void => {
    clearTimeout(timer);
    if (waiting.delete(id)) worker?.postMessage([id]);
  };
  const fire = (): void => {
    cancel();
    action();
  };
  const timer = setTimeout(fire, ms);
  waiting.set(id, fire);
  worker?.postMessage([id, ms]);
  return cancel;
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => after(ms, resolve));
}
