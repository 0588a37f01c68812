export const style = `
  :host { display: block; position: relative; aspect-ratio: 16 / 9; overflow: hidden; background: #000; color: #fff; font: 14px system-ui, sans-serif; }
  :host([hidden]), [hidden] { display: none !important; }
  .frame, canvas { position: absolute; inset: 0; width: 100%; height: 100%; }
  canvas { object-fit: contain; }
  .frame:focus-visible::after { content: ""; position: absolute; inset: 0; border: 2px solid #fff; box-shadow: inset 0 0 0 2px #000; pointer-events: none; }
  .stopped canvas { opacity: 0.3; }
  [part="message"] { position: absolute; inset: 0.75em 0.75em auto; margin: 0 auto; width: fit-content; padding: 0.5em 0.9em; border-radius: 4px; background: #000c; overflow-wrap: anywhere; }
  [part="message"]:empty { padding: 0; }
  [part="unmute"] { position: absolute; left: 0.75em; bottom: 4em; padding: 0 1em; border-radius: 4px; background: #000c; }
  [part="controls"] { position: absolute; inset: auto 0 0; display: flex; align-items: center; gap: 0.25em; padding: 0 0.25em; background: #000c; transition: opacity 0.2s; }
  @media (hover: hover) { .playing:not(:hover, :focus-visible, :has(:focus-visible)) [part="controls"] { opacity: 0; } }
  @media (hover: none) { .playing:not(:focus-within) [part="controls"] { opacity: 0; pointer-events: none; } }
  @media (prefers-reduced-motion) { [part="controls"] { transition: none; } }
  button, select { min-width: 44px; height: 44px; border: 0; background: none; color: inherit; font: inherit; cursor: pointer; }
  select { color-scheme: dark; text-overflow: ellipsis; }
  option { background: #000; }
  input { flex: 0 1 6em; min-width: 2em; accent-color: #fff; }
  .gap { flex: 1; }
  svg { width: 24px; height: 24px; fill: none; stroke: currentColor; stroke-width: 2; stroke-linejoin: round; vertical-align: middle; }
  :is(button, select, input):focus-visible { outline: 2px solid #fff; outline-offset: -2px; }
`;
