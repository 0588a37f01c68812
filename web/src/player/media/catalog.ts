// The catalog, as internal/format/catalog reads it.
import type { Format, Kind } from "./format.ts";

export interface Rendition {
  kind: Kind;
  /** Of its track. */
  name: string;
  format: Format;
  container: { kind: string; init?: string };
  /** In bits a second, if the encoder declares it. */
  bitrate?: number;
  language?: string;
  /** The programme's main sound has none. */
  role?: string;
  /** The player sets this on sound that it plays only if the viewer chooses it. */
  onRequest?: boolean;
}

export interface Catalog extends Record<Kind, Rendition[]> {
  /** The sound to start with, where that is not the first. It is not listed while no source has it. */
  main?: { track: string; language?: string };
}

interface Entry extends Omit<Partial<Format>, "description">, Partial<Pick<Rendition, "container" | "bitrate" | "language" | "role">> {
  description?: string;
  track?: string;
  version?: number;
}
type Document = Partial<Record<Kind, { renditions?: Record<string, Entry>; rotation?: number; main?: Catalog["main"] }>> & { version?: number };

/** The draft of moq-hang that this reads. */
const version = 4;

/** Throws if the frame is no catalog. */
export function parseCatalog(frame: Uint8Array | undefined): Catalog {
  const document = JSON.parse(new TextDecoder().decode(frame)) as Document;
  if ((document.version ?? 0) > version) throw new Error("it needs a newer player");
  const section = (kind: Kind): Rendition[] =>
    Object.entries(document[kind]?.renditions ?? {})
      .filter(([, entry]) => (entry.version ?? 0) <= version)
      .map(([id, entry]) => {
        const { track = id, container = { kind: "legacy" }, bitrate, language, role } = entry;
        return { kind, name: track, container, bitrate, language, role, format: formatOf(entry, document[kind]?.rotation) };
      });
  const main = document.audio?.main;
  return { video: section("video"), audio: section("audio"), ...(main?.track ? { main } : {}) };
}

function formatOf(entry: Entry, turn?: number): Format {
  const { codec = "", codedWidth, codedHeight, displayAspectWidth, displayAspectHeight, sampleRate = 0, numberOfChannels = 0 } = entry;
  const pairs = entry.description?.match(/../g);
  const description = pairs ? Uint8Array.from(pairs, (pair) => parseInt(pair, 16)) : undefined;
  return { codec, description, codedWidth, codedHeight, displayAspectWidth, displayAspectHeight, turn, sampleRate, numberOfChannels };
}
