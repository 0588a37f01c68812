import type { Rendition } from "../media/catalog.ts";
import type { Pace } from "./playhead.ts";

/** A line must carry this many times a rendition's bitrate to make up for a failover. */
const room = 1.3;
/** The wait before a trial doubles from the first to the second while the line stays as it is. */
const [firstWait, longestWait] = [8000, 64_000];
/** A failover is over within this, so a longer wait for a group is put down to the line. */
const resumeWithin = 3000;
/** A picture that brings nothing for this long, beside sound that flows, has stopped alone. A relay holds frames back for less. */
const aloneAfter = 1000;
/** How long one rendition may be waited for, while none plays. */
const longestSearch = 12_000;
/** A rendition that was too much for the decoder is left alone for this long, and twice as long each time. Only playing it can tell. */
const firstRest = 120_000;

/** Notices that frames come ever later, as they do on a line that is too narrow. After a failover they are late once, or by a steady amount. */
class Trend {
  readonly #window: number;
  /** The least lateness in each of the last windows. */
  #windows: { began: number; at: number; lateness: number }[] = [];
  /** The lateness from which it has risen without a break. */
  #base = Infinity;

  constructor(window: number) {
    this.#window = window;
  }

  /** Returns whether frames have fallen behind by `limit`. */
  frame(now: number, lateness: number, limit: number): boolean {
    const [a, b, c] = this.#windows;
    const last = this.#windows.at(-1);
    if (last && now - last.began < this.#window) {
      if (lateness < last.lateness) Object.assign(last, { at: now, lateness });
      return false;
    }
    this.#windows = [...this.#windows.slice(-2), { began: now, at: now, lateness }];
    if (!a || !b || !c) return false;
    const slopes = [(b.lateness - a.lateness) / (b.at - a.at), (c.lateness - b.lateness) / (c.at - b.at)];
    const rising = slopes.every((slope) => slope > 0.02);
    this.#base = rising ? Math.min(this.#base, a.lateness) : Infinity;
    // One large step beside a small one is a failover, and the jitter before it.
    const even = Math.min(b.lateness - this.#base, c.lateness - b.lateness) > limit / 8;
    return rising && even && c.lateness - this.#base > limit;
  }
}

/**
 * Chooses the rendition of the picture. A relay sends a live track no faster than it is made, so its arrival can
 * show that a line is too narrow but never that it is wider. To climb, a higher rendition is tried beside the one that plays.
 * While that one brings nothing at all, the others are tried in turn, since a rendition can die alone.
 */
export class Ladder {
  /** The tracks to play, and to try. */
  playing: string | undefined;
  trial: string | undefined;

  readonly #pace: Pace;
  /** From the lowest. */
  #rungs: string[] = [];
  #trends: Trend[] = [];
  #origin: number | string | undefined;
  /** The lowest rung that has lately been too much. */
  #ceiling = Infinity;
  #wait = firstWait;
  #nextTrial = -Infinity;
  #trialEnds = Infinity;
  /** When the playing track was asked for, or last brought a whole group. */
  #heard = 0;
  #joining = true;
  #period = 2000;
  /** When the playing track was asked for, or last brought a frame. */
  #stirred = 0;
  /** Its last frame's timestamp, and the step to that. */
  #last = { at: 0, step: 0 };
  /** The sound's last timestamp, the timestamp at which it will have left the picture behind, and when it did. */
  #sound = { at: -Infinity, goal: Infinity, passed: Infinity };
  /** How many renditions have been tried since it stirred. */
  #searches = 0;
  /** The lowest rung that is not known to be dead. */
  #floor = 0;
  /** The last rendition that was too much for the decoder. */
  #overload = { track: "", until: -Infinity, rest: firstRest };

  constructor(pace: Pace) {
    this.#pace = pace;
  }

  /** Takes the renditions that may be played. It starts on the lowest. */
  offer(now: number, renditions: Rendition[]): void {
    const declared = renditions.every(({ bitrate }) => bitrate);
    const weight = ({ bitrate = 0, format: { codedWidth = 1, codedHeight = 1 } }: Rendition): number => (declared ? bitrate : codedWidth * codedHeight);
    const before = this.#rungs;
    // Encoders list their best first, which settles a tie.
    this.#rungs = renditions.toReversed().sort((a, b) => weight(a) - weight(b)).map(({ name }) => name);
    if (before.length === this.#rungs.length && before.every((name, i) => name === this.#rungs[i])) return;
    [this.trial, this.#ceiling, this.#floor] = [undefined, Infinity, 0];
    if (this.#rung(this.playing) < 0) this.#play(now, 0);
  }

  /** Takes the arrival of a frame, with its timestamp, and what tells its source from another if that is known. */
  frame(now: number, track: string, at: number, origin = this.#origin): void {
    if (track === this.trial && this.#searches > 0) this.#trialEnds = now + this.#period + resumeWithin;
    if (track !== this.playing) return;
    this.#stir(now);
    // Another source's lateness is its own, and says nothing of the line.
    if (origin !== this.#origin) [this.#origin, this.#trends] = [origin, trends()];
    this.#last = { at, step: Math.min(Math.abs(at - this.#last.at), this.#period) };
    this.#awaitSound(Math.max(at, this.#sound.at) + 2 * this.#last.step + (this.#pace.early ? aloneAfter / 2 : 0));
    const limit = Math.min(this.#pace.buffer / 2, 300);
    if (this.#trends.some((trend) => trend.frame(now, now - at, limit))) this.#ease(now);
  }

  /** Takes the arrival of a frame of sound. One that comes again shows a failover, in which the picture may take longer. */
  sound(now: number, at: number): void {
    if (at <= this.#sound.at) this.#awaitSound(Infinity);
    if (at > this.#sound.goal) this.#sound.passed = Math.min(this.#sound.passed, now);
    this.#sound.at = at;
  }

  /** Takes the arrival of a whole group, with its length and its age. */
  group(now: number, track: string, length: number, age: number): void {
    // A relay may still have a group from before the silence, which shows no life.
    const passed = track === this.trial && (this.#searches === 0 || now - age + length / 2 > this.#stirred);
    if (passed && this.#searches > 0) this.#floor = this.#rung(track);
    if (passed) this.#play(now, this.#rung(track));
    if (track !== this.playing) return;
    this.#stir(now);
    // A trial begins as a group ends, when the buffer is fullest. A first group comes at any time, so it must have come quickly.
    const timely = !passed && (!this.#joining || this.#pace.early || now - this.#heard < length / 8);
    [this.#heard, this.#joining, this.#period] = [now, false, length];
    const barred = now < this.#overload.until ? this.#rung(this.#overload.track) : -1;
    const rung = this.#rung(track);
    const top = Math.max(rung, (barred < 0 ? this.#rungs.length : barred) - 1);
    if (rung >= this.#ceiling) this.#ceiling = Infinity;
    if (rung === top && now - this.#nextTrial > longestWait) this.#wait = firstWait;
    if (!timely || rung === top || this.trial !== undefined || now < this.#nextTrial) return;
    this.trial = this.#rungs[Math.min(Math.ceil((rung + this.#ceiling) / 2), top)];
    // It is sent the open group as that is made, or else the newest whole one at once. The next then takes as long again, and must not be late.
    const { early, buffer } = this.#pace;
    this.#trialEnds = now + (early ? length + buffer / 3 : Math.min(length / room, length / 2 + buffer / 3));
  }

  /** Takes word that the decoder can't keep up with a track. */
  overload(now: number, track: string): void {
    if (track !== this.playing || this.#rung(track) <= this.#floor) return;
    const { rest } = this.#overload;
    this.#overload = { track, until: now + rest, rest: 2 * rest };
    this.#play(now, this.#rung(track) - 1);
  }

  tick(now: number): void {
    if (this.trial !== undefined && now >= this.#trialEnds) {
      if (this.#searches === 0) this.#fail(now);
      this.trial = undefined;
    }
    const needed = this.#pace.early || now - this.#heard > this.#period + this.#pace.buffer / 2;
    if (needed && now - this.#stirred > aloneAfter && now - this.#sound.passed > aloneAfter / 2) this.#ease(now);
    if (now - this.#heard > this.#period + resumeWithin) this.#descend(now);
    const silent = now - this.#stirred > resumeWithin + (this.#joining ? 0 : this.#period);
    if (silent && this.trial === undefined && this.#rung(this.playing) === 0) this.#search(now);
  }

  /** Each round takes twice as long as the last, so that a channel's outage costs the relay little. */
  #search(now: number): void {
    const others = this.#rungs.length - 1;
    if (others === 0) return;
    this.#trialEnds = now + Math.min(resumeWithin * 2 ** Math.floor(this.#searches / others), longestSearch);
    this.trial = this.#rungs[1 + (this.#searches++ % others)];
  }

  #stir(now: number): void {
    if (this.#searches > 0) this.trial = undefined;
    [this.#stirred, this.#searches] = [now, 0];
  }

  #rung(track: string | undefined): number {
    return this.#rungs.findIndex((name) => name === track);
  }

  #awaitSound(goal: number): void {
    Object.assign(this.#sound, { goal, passed: Infinity });
  }

  #ease(now: number): void {
    if (this.trial === undefined) this.#descend(now);
    else this.#fail(now);
  }

  #fail(now: number): void {
    [this.#ceiling, this.trial, this.#trends] = [this.#rung(this.trial), undefined, trends()];
    if (this.#ceiling === this.#rung(this.playing) + 1) [this.#nextTrial, this.#wait] = [now + this.#wait, Math.min(2 * this.#wait, longestWait)];
  }

  /** The group under way must be fetched again in what is left of the buffer, so it goes to the lowest, and climbs from there. */
  #descend(now: number): void {
    const from = this.#rung(this.playing);
    if (from <= 0) return;
    [this.#ceiling, this.#floor] = [from, from > this.#floor ? this.#floor : 0];
    this.#play(now, this.#floor);
  }

  #play(now: number, rung: number): void {
    [this.playing, this.trial, this.#heard, this.#joining, this.#trends] = [this.#rungs[rung], undefined, now, true, trends()];
    this.#awaitSound(Infinity);
    this.#stir(now);
  }
}

/** One for a line that has collapsed, and one that sees past the sawtooth of keyframes. */
const trends = (): Trend[] => [new Trend(300), new Trend(2000)];
