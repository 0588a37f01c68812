import type { Status } from "../core/player.ts";
import type { Rendition } from "../media/catalog.ts";
import { style } from "./style.ts";

/** What the controls work. */
export interface Controlled extends HTMLElement {
  channel: string;
  paused: boolean;
  muted: boolean;
  volume: number;
  language: string;
  rendition: string;
}

export interface View extends Omit<Status, "state"> {
  state: Status["state"] | "paused";
}

const speaker = "M4 9h4l5-4v14l-5-4H4z";
const icons = {
  Play: "M7 4l13 8-13 8z",
  Pause: "M8 4v16M16 4v16",
  Mute: `${speaker}M17 8a6 6 0 0 1 0 8`,
  Unmute: `${speaker}M17 9l5 6M22 9l-5 6`,
  "Full screen": "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
  "Leave full screen": "M9 4v5H4M20 9h-5V4M15 20v-5h5M4 15h5v5",
};

const messages: Partial<Record<View["state"], string>> = {
  loading: "Loading…",
  unavailable: "The channel is unavailable. It will play when it returns.",
  ended: "The broadcast has ended.",
};

function make<K extends keyof HTMLElementTagNameMap>(tag: K, attributes: Record<string, string>, ...children: (Node | string)[]): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function label(button: HTMLButtonElement, name: keyof typeof icons): void {
  if (button.title === name) return;
  const namespace = "http://www.w3.org/2000/svg";
  const [icon, path] = [document.createElementNS(namespace, "svg"), document.createElementNS(namespace, "path")];
  path.setAttribute("d", icons[name]);
  icon.append(path);
  icon.ariaHidden = "true";
  button.replaceChildren(icon);
  button.title = button.ariaLabel = name;
}

function fill(select: HTMLSelectElement, options: [value: string, text: string][], chosen: string, least: number): void {
  // Replacing them would close a list that is open.
  if (String(options) !== String([...select.options].map(({ value, text }) => [value, text]))) select.replaceChildren(...options.map(([value, text]) => new Option(text, value)));
  [select.value, select.hidden] = [chosen, options.length < least];
}

function soundName({ name, language = "", role }: Rendition): string {
  const spoken = /^[a-z]{2,3}$/.test(language) && language !== "und" ? new Intl.DisplayNames("en", { type: "language" }).of(language) : undefined;
  return [spoken ?? name, role === "description" ? "audio description" : role].filter(Boolean).join(", ");
}

function pictureName({ name, format: { codedHeight } }: Rendition): string {
  return codedHeight ? `${codedHeight}p` : name;
}

/** Names renditions, with the track's name where two would be alike. */
function named(renditions: Rendition[], nameOf: (rendition: Rendition) => string): [string, string][] {
  const names = renditions.map(nameOf);
  return renditions.map(({ name }, i) => [name, names.filter((other) => other === names[i]).length > 1 ? `${names[i] ?? ""} (${name})` : (names[i] ?? "")]);
}

/** All that is inside the element: the canvas, a message, and native controls. */
export class Controls {
  readonly canvas = make("canvas", { part: "picture", role: "img", "aria-label": "Live picture" });

  readonly #host: Controlled;
  readonly #message = make("p", { part: "message", role: "status" });
  readonly #unmute = make("button", { part: "unmute" }, "Turn the sound on");
  readonly #play = make("button", { "aria-keyshortcuts": "k" });
  readonly #mute = make("button", { "aria-keyshortcuts": "m" });
  readonly #volume = make("input", { type: "range", max: "100", step: "5", "aria-label": "Volume" });
  readonly #language = make("select", { "aria-label": "Language" });
  readonly #quality = make("select", { "aria-label": "Quality" });
  readonly #fullScreen = make("button", { "aria-keyshortcuts": "f" });
  readonly #frame = make(
    "div",
    { class: "frame", role: "group", "aria-label": "Live player", tabindex: "0", lang: "en" },
    this.canvas,
    this.#message,
    this.#unmute,
    make("div", { part: "controls" }, this.#play, this.#mute, this.#volume, make("span", { class: "gap" }), this.#language, this.#quality, this.#fullScreen),
  );

  constructor(host: Controlled) {
    this.#host = host;
    const [root, sheet] = [host.attachShadow({ mode: "open", delegatesFocus: true }), new CSSStyleSheet()];
    sheet.replaceSync(style);
    root.adoptedStyleSheets = [sheet];
    root.append(this.#frame);
    this.#play.onclick = () => (host.paused = !host.paused);
    // While the browser blocks the sound, the click itself turns it on.
    this.#mute.onclick = () => (host.muted = !host.muted && Boolean(this.#unmute.hidden));
    this.#unmute.onclick = () => this.#mute.focus();
    this.#volume.oninput = () => Object.assign(host, { volume: this.#volume.valueAsNumber / 100, muted: false });
    this.#language.onchange = () => (host.language = this.#language.value);
    this.#quality.onchange = () => (host.rendition = this.#quality.value);
    this.#fullScreen.onclick = () => void (host.matches(":fullscreen") ? document.exitFullscreen() : host.requestFullscreen());
    this.#frame.onkeydown = (event) => this.#press(event);
  }

  /** `sound` is the track that is chosen. */
  draw({ state, problem, catalog }: View, sound: string, blocked: boolean): void {
    const { channel, paused, muted, volume, rendition } = this.#host;
    const message = problem?.message ?? (channel ? messages[state] : "The player has no channel.") ?? "";
    if (this.#message.textContent !== message) this.#message.textContent = message;
    this.#frame.classList.toggle("playing", state === "playing" || state === "waiting");
    this.#frame.classList.toggle("stopped", state === "unavailable" || state === "ended" || state === "error");
    label(this.#play, paused ? "Play" : "Pause");
    label(this.#mute, muted || blocked ? "Unmute" : "Mute");
    label(this.#fullScreen, this.#host.matches(":fullscreen") ? "Leave full screen" : "Full screen");
    this.#mute.hidden = this.#volume.hidden = catalog.audio.length === 0;
    [this.#unmute.hidden, this.#fullScreen.hidden, this.#volume.valueAsNumber] = [!blocked, !document.fullscreenEnabled, muted ? 0 : 100 * volume];
    const languages = named(catalog.audio, soundName);
    fill(this.#language, sound ? languages : [["", "No sound"], ...languages], sound, 2);
    fill(this.#quality, [["", "Auto"], ...named(catalog.video, pictureName)], catalog.video.some(({ name }) => name === rendition) ? rendition : "", 3);
  }

  #press(event: KeyboardEvent): void {
    const { key, target, altKey, ctrlKey, metaKey } = event;
    if (altKey || ctrlKey || metaKey || target instanceof HTMLSelectElement) return;
    const buttons: Partial<Record<string, HTMLButtonElement>> = { k: this.#play, m: this.#mute, f: this.#fullScreen, ...(target === this.#frame && { " ": this.#play }) };
    const steps: Partial<Record<string, number>> = target === this.#frame ? { ArrowUp: 1, ArrowDown: -1 } : {};
    const [button, step] = [buttons[key.toLowerCase()], steps[key]];
    if (button && !button.hidden) {
      button.click();
    } else if (step) {
      this.#volume.stepUp(step);
      this.#volume.dispatchEvent(new Event("input"));
    } else {
      return;
    }
    event.preventDefault();
  }
}
