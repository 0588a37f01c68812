export type Kind = "video" | "audio";
export const kinds = ["video", "audio"] as const;

/** What a decoder is configured with. It is both a `VideoDecoderConfig` and an `AudioDecoderConfig`, and each ignores the other's fields. */
export interface Format {
  codec: string;
  description?: Uint8Array<ArrayBuffer>;
  codedWidth?: number;
  codedHeight?: number;
  displayAspectWidth?: number;
  displayAspectHeight?: number;
  /** Degrees clockwise by which the picture is to be turned. */
  turn?: number;
  sampleRate: number;
  numberOfChannels: number;
}

/** A coded picture, or a block of sound. */
export interface Sample {
  /** When it is shown, in milliseconds. */
  at: number;
  data: Uint8Array;
}

export function sameFormat(a: Format, b: Format | undefined): boolean {
  return a === b || JSON.stringify(a) === JSON.stringify(b);
}
