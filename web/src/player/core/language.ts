import type { Rendition } from "../media/catalog.ts";

/** The shortest code of a language, so that "de", "de-AT", "deu" and "ger" are one. */
function shortest(code = ""): string | undefined {
  try {
    return code === "und" ? undefined : new Intl.Locale(code).language;
  } catch {
    return undefined;
  }
}

/** Returns the sound track of that name, or else that language's main sound, or else the channel's. */
export function chooseSound(renditions: Rendition[], wanted = ""): Rendition | undefined {
  const language = shortest(wanted);
  const spoken = renditions.filter((rendition) => language && shortest(rendition.language) === language);
  const candidates = [...spoken, ...renditions.filter(({ onRequest }) => !onRequest)];
  return renditions.find(({ name }) => name === wanted) ?? candidates.find(({ role }) => !role) ?? candidates[0];
}

/** Marks the sound that is known to be in another language than the channel's main sound, so that it never stands in for that. */
export function markOtherLanguages(renditions: Rendition[], main: Rendition | undefined): Rendition[] {
  const own = shortest(main?.language);
  return renditions.map((rendition) => ({ ...rendition, onRequest: own !== undefined && (shortest(rendition.language) ?? own) !== own }));
}
