import { mayBeOneLanguage, shortest } from "../../label.ts";
import type { Catalog, Rendition } from "../media/catalog.ts";

/** Returns the sound track of that name, or else that language's main sound. */
export function askedFor(renditions: Rendition[], wanted = ""): Rendition | undefined {
  const language = shortest(wanted);
  return renditions.find(({ name }) => name === wanted) ?? renditions.find((sound) => language && shortest(sound.language) === language && !sound.role);
}

/** Returns the sound that was asked for, or else the channel's. */
export function chooseSound(renditions: Rendition[], wanted = ""): Rendition | undefined {
  const language = shortest(wanted);
  const spoken = renditions.filter((rendition) => language && shortest(rendition.language) === language);
  const candidates = [...spoken, ...renditions.filter(({ onRequest }) => !onRequest)];
  return askedFor(renditions, wanted) ?? candidates.find(({ role }) => !role) ?? candidates[0];
}

/** Chooses a viewer's sound from each catalog. Once it has had what it asked for, no other language stands in. */
export class SoundChoice {
  #wanted: string | undefined;
  /** The language that it then had, and its track, which untagged sound may supply. */
  #granted: string | undefined;
  #track: string | undefined;

  from(renditions: Rendition[], wanted: string | undefined): Rendition | undefined {
    if (wanted !== this.#wanted) [this.#wanted, this.#granted] = [wanted, undefined];
    const offered = renditions.filter(({ name, language }) => !this.#granted || (shortest(language) ?? (name === this.#track && this.#granted)) === this.#granted);
    const asked = askedFor(offered, wanted);
    if (asked) [this.#granted, this.#track] = [shortest(asked.language) ?? this.#granted, asked.name];
    return asked ?? chooseSound(offered, this.#granted ?? wanted);
  }
}

/** Returns the channel's main sound, which the catalog may lack. A player that has had one keeps to its language. */
export function mainSound({ audio, main }: Catalog, had: Rendition | undefined): Rendition | undefined {
  const first = chooseSound(audio);
  const named = main && first && (audio.find(({ name }) => name === main.track) ?? { ...first, name: main.track, language: main.language });
  const sound = named ?? first;
  if (!had) return sound;
  const still = audio.find(({ name, language }) => name === had.name && mayBeOneLanguage(language, had.language));
  return still && sound && mayBeOneLanguage(sound.language, had.language) ? { ...sound, language: sound.language ?? had.language } : had;
}

/** Puts the channel's main sound first, and marks the sound that is in another language, so that it never stands in for that. */
export function markOtherLanguages(renditions: Rendition[], main: Rendition | undefined, absent: boolean): Rendition[] {
  const own = shortest(main?.language);
  return renditions
    .toSorted((a, b) => Number(b.name === main?.name) - Number(a.name === main?.name))
    .map((rendition) => ({ ...rendition, onRequest: (own !== undefined || absent) && (shortest(rendition.language) ?? own) !== own }));
}
