import type { Rendition } from "../media/catalog.ts";

/** The shortest code of a language, so that "de", "de-AT", "deu" and "ger" are one. */
function shortest(code = ""): string | undefined {
  try {
    return new Intl.Locale(code).language;
  } catch {
    return undefined;
  }
}

/** Returns the sound track of that name, or else that language's main sound, or else the channel's. */
export function chooseSound(renditions: Rendition[], wanted = ""): Rendition | undefined {
  const language = shortest(wanted);
  const spoken = renditions.filter((rendition) => language && shortest(rendition.language) === language);
  return renditions.find(({ name }) => name === wanted) ?? [...spoken, ...renditions].find(({ role }) => !role) ?? spoken[0] ?? renditions[0];
}
