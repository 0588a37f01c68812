// The twin of Label and Headers in internal/format/catalog.
import type { Frame } from "./event.ts";
import { Box } from "./player/media/boxes.ts";

/** What a listener chooses a sound track by. Either may be "". */
export interface Label {
  language: string;
  role: string;
}

/** The shortest code of a language, so that "de", "de-AT", "deu" and "ger" are one. */
export function shortest(code = ""): string | undefined {
  try {
    return code === "und" ? undefined : new Intl.Locale(code).language;
  } catch {
    return undefined;
  }
}

/** Whether two codes may be of one language. One that is not stated fits any. */
export function mayBeOneLanguage(a?: string, b?: string): boolean {
  if (a === b) return true;
  const [x, y] = [shortest(a), shortest(b)];
  return !x || !y || x === y;
}

/** Returns the name by which a viewer asks for a track in one language and role, whatever the name stands for now. */
export function insisting(track: string, { language, role }: Label): string {
  return `${track}~in~${language}${role && `.${role}`}`;
}

const roles = new Map(
  Object.entries({ description: "description", commentary: "commentary", "enhanced-audio-intelligibility": "hearing-impaired" })
    .map(([value, role]) => [`\0\0\0\0urn:mpeg:dash:role:2011\0${value}\0`, role]),
);

/** Reads the header in a group's first frame. It returns undefined if there is none, or if that is not of sound. */
export function labelOf({ payload }: Frame): Label | undefined {
  const text = (bytes: Uint8Array): string => new TextDecoder().decode(bytes);
  try {
    if (text(payload.subarray(4, 8)) !== "moof") return undefined;
    const trak = new Box(payload).find("free", "moov", "trak");
    if (!trak || text(trak.get("mdia", "hdlr").skip(8).bytes(4)) !== "soun") return undefined;
    const mdhd = trak.get("mdia", "mdhd");
    const letters = mdhd.skip(mdhd.uint(1) === 1 ? 31 : 19).uint(2);
    const language = String.fromCharCode(...[10, 5, 0].map((shift) => 0x60 + ((letters >> shift) & 31)));
    const [role = ""] = trak.find("udta")?.children().flatMap(({ rest }) => roles.get(text(rest)) ?? []) ?? [];
    return { language: shortest(language) ? language : "", role };
  } catch {
    return undefined;
  }
}
