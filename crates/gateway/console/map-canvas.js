// Draws the aircraft, one track and its routes. Positions are [longitude, latitude] in degrees.

import { createLabel, loadBaseMap, unwrapCoordinates } from "./map-base.js";
import * as ol from "./vendor/openlayers.js";

/**
 * @typedef {keyof typeof COLORS} Tone
 * @typedef {{number: number, position: number[], headingDeg: number, tone: Tone, label: string}} Marker
 * @typedef {{handleClick: (position: number[], aircraft: number | null) => void,
 *   moveWaypoint: (index: number, position: number[]) => void}} MapListener
 */

/** In the order of drawing. */
const COLORS = { dimmed: "#46556b", none: "#5fc48d", stale: "#8f9db1", warning: "#f5b73d", critical: "#ff7069" };
const [TRACK_COLOR, ROUTE_COLOR, DRAFT_COLOR] = ["#62b0ff", "#e58cff", "#f5b73d"];
const AIRCRAFT_PATH = "M0-11 1.8-8V-3L11 2V4L1.8 2V7L4.5 9.5V11L0 10-4.5 11V9.5L-1.8 7V2L-11 4V2L-1.8-3V-8Z";
const HEADING_STEP_DEG = 5;
/** With more aircraft in view, only the selected one has a label, and the icons are smaller. */
const MAX_LABEL_COUNT = 150;
const MAX_FIT_ZOOM = 11.5;
const GREAT_CIRCLE_STEP_M = 100_000;

/** @param {string} color */
function drawAircraftIcon(color) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 52, height: 52 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.setTransform(2, 0, 0, 2, 26, 26);
  Object.assign(context, { fillStyle: color, strokeStyle: "#0d1219", lineWidth: 2 });
  context.stroke(new Path2D(AIRCRAFT_PATH));
  context.fill(new Path2D(AIRCRAFT_PATH));
  return canvas;
}

/** Returns the points of the great circle after `start`, up to `end`.
 * @param {number[]} start @param {number[]} end @returns {number[][]} */
function interpolateLeg(start, end) {
  if (!(ol.getDistance(start, end) > GREAT_CIRCLE_STEP_M)) return [end];
  const [first, second] = [start, end].map((position) => {
    const [longitude, latitude] = position.map((degrees) => (degrees * Math.PI) / 180);
    return [Math.cos(latitude) * Math.cos(longitude), Math.cos(latitude) * Math.sin(longitude), Math.sin(latitude)];
  });
  const [x, y, z] = first.map((value, axis) => value + second[axis]);
  const middle = [Math.atan2(y, x), Math.atan2(z, Math.hypot(x, y))].map((radians) => (radians * 180) / Math.PI);
  return [...interpolateLeg(start, middle), ...interpolateLeg(middle, end)];
}

/** @param {number[][]} positions */
function projectPath(positions) {
  return unwrapCoordinates(positions.map((position) => ol.fromLonLat(position)));
}

/** @param {number[][]} positions @param {string} color @param {number[]} [lineDash] */
function createLine(positions, color, lineDash) {
  const points = positions.flatMap((end, index) => (index ? interpolateLeg(positions[index - 1], end) : [end]));
  const line = new ol.Feature(new ol.LineString(projectPath(points)));
  line.setStyle(new ol.Style({ stroke: new ol.Stroke({ color, width: 2, lineDash }) }));
  return line;
}

/** @param {number[][]} positions @param {string} color @param {number | null} activeIndex */
function createWaypoints(positions, color, activeIndex) {
  return projectPath(positions).map((coordinate, index) => {
    const [fillColor, textColor] = index === activeIndex ? [color, "#0d1219"] : ["#0d1219", color];
    const [fill, stroke] = [new ol.Fill({ color: fillColor }), new ol.Stroke({ color, width: 1.5 })];
    const text = createLabel(textColor, { text: String(index), font: "bold 10px system-ui", stroke: undefined });
    const waypoint = new ol.Feature({ geometry: new ol.Point(coordinate), index });
    waypoint.setStyle(new ol.Style({ image: new ol.Circle({ radius: 9, fill, stroke }), text, zIndex: 1 + index }));
    return waypoint;
  });
}

/** @param {number[][]} positions */
export function measurePathM(positions) {
  return positions.slice(1).reduce((total, end, index) => total + ol.getDistance(positions[index], end), 0);
}

/** @param {HTMLElement} target @param {MapListener} listener */
export async function createMapCanvas(target, { handleClick, moveWaypoint }) {
  const { layers: baseLayers, airports } = await loadBaseMap();
  const icons = Object.fromEntries(Object.entries(COLORS).map(([tone, color]) => [tone, drawAircraftIcon(color)]));
  /** @type {Record<string, ol.Style>} */
  const iconStyles = {};
  /** @type {Marker[]} */
  let markers = [];
  /** @type {number | null} */
  let selected = null;
  const createSource = () => new ol.VectorSource({ useSpatialIndex: false });
  const [flightLayer, draftLayer] = [new ol.VectorLayer(), new ol.VectorLayer()];
  const aircraftLayer = new ol.VectorImageLayer({ source: createSource() });
  const labelLayer = new ol.VectorLayer({ declutter: "aircraft" });
  const view = new ol.View({ center: [0, 0], zoom: 0, maxZoom: 17, enableRotation: false });
  const dragging = new ol.Translate({
    layers: [draftLayer],
    hitTolerance: 4,
    filter: (feature, layer) => layer === draftLayer && feature.get("index") !== undefined,
  });
  const map = new ol.Map({
    target,
    view,
    layers: [...baseLayers, flightLayer, aircraftLayer, labelLayer, draftLayer],
    controls: [new ol.Zoom(), new ol.ScaleLine()],
    interactions: ol.createInteractions({ doubleClickZoom: false }).extend([dragging]),
  });

  /** @param {ol.VectorLayer} layer @param {ol.Feature[]} features */
  const setFeatures = (layer, features) => layer.setSource(new ol.VectorSource({ features }));

  /** @param {Marker} marker @param {number} scale */
  function getIconStyle({ tone, headingDeg }, scale) {
    const rotation = (Math.round(headingDeg / HEADING_STEP_DEG) * HEADING_STEP_DEG * Math.PI) / 180;
    return (iconStyles[`${tone} ${rotation} ${scale}`] ??= new ol.Style({
      image: new ol.Icon({ img: icons[tone], scale, rotation }),
      zIndex: Object.keys(COLORS).indexOf(tone),
    }));
  }

  /** @param {Marker} marker @param {ol.Style} style */
  function createMarkerFeature({ position }, style) {
    const feature = new ol.Feature(new ol.Point(ol.fromLonLat(position)));
    feature.setStyle(style);
    return feature;
  }

  /** @param {Marker} marker */
  function createLabelFeature(marker) {
    const isSelected = marker.number === selected;
    const text = createLabel(isSelected ? "#fff" : COLORS[marker.tone], {
      text: marker.label,
      textAlign: "left",
      offsetX: 21,
    });
    const stroke = new ol.Stroke({ color: "#fff", width: 1.5 });
    const image = isSelected ? new ol.Circle({ radius: 17, stroke, declutterMode: "none" }) : undefined;
    return createMarkerFeature(marker, new ol.Style({ text, image, zIndex: Number(isSelected) }));
  }

  /** Returns the copy of `position` that is nearest to the view's center. @param {number[]} position */
  const projectNearView = (position) => unwrapCoordinates([ol.fromLonLat(position)], view.getCenter()?.[0])[0];

  function drawMarkers() {
    const extent = view.calculateExtent();
    const visible = markers.filter(({ position }) => ol.containsCoordinate(extent, projectNearView(position)));
    const emphasized = visible.filter(({ tone, number }) => tone !== "dimmed" || number === selected);
    const getScale = (/** @type {Marker} */ { tone }) =>
      (tone === "dimmed" ? visible : emphasized).length > MAX_LABEL_COUNT && tone !== "critical" ? 0.25 : 0.5;
    const features = markers.map((marker) => createMarkerFeature(marker, getIconStyle(marker, getScale(marker))));
    aircraftLayer.getSource()?.clear(true);
    aircraftLayer.getSource()?.addFeatures(features);
    const labeled = emphasized.filter(({ number }) => emphasized.length <= MAX_LABEL_COUNT || number === selected);
    setFeatures(labelLayer, labeled.map(createLabelFeature));
  }

  /** @param {number[]} coordinate */
  function findAircraftAt([x, y]) {
    let [nearest, minDistance] = [/** @type {number | null} */ (null), 16 * Number(view.getResolution())];
    for (const { number, position } of markers) {
      const [markerX, markerY] = projectNearView(position);
      const distance = Math.hypot(markerX - x, markerY - y);
      if (distance < minDistance) [nearest, minDistance] = [number, distance];
    }
    return nearest;
  }

  map.on("moveend", drawMarkers);
  map.on("click", ({ coordinate, pixel }) => {
    const drafted = map.getFeaturesAtPixel(pixel, { layerFilter: (layer) => layer === draftLayer });
    if (drafted.every((feature) => feature.get("index") === undefined))
      handleClick(ol.toLonLat(coordinate), findAircraftAt(coordinate));
  });
  dragging.on("translateend", ({ features }) => {
    const waypoint = /** @type {ol.Feature<ol.Point>} */ (features.item(0));
    moveWaypoint(waypoint.get("index"), ol.toLonLat(waypoint.getGeometry()?.getCoordinates() ?? []));
  });

  return {
    airports,
    /** @param {Marker[]} newMarkers @param {number | null} newSelected */
    showAircraft(newMarkers, newSelected) {
      [markers, selected] = [newMarkers, newSelected];
      if (!view.getInteracting() && !view.getAnimating()) drawMarkers();
    },
    /** @param {number[][][]} trackParts @param {number[][]} route @param {number | null} activeIndex */
    showFlight(trackParts, route, activeIndex) {
      const tracks = trackParts.map((part) => createLine(part, TRACK_COLOR));
      const waypoints = createWaypoints(route, ROUTE_COLOR, activeIndex);
      setFeatures(flightLayer, [createLine(route, `${ROUTE_COLOR}a0`), ...tracks, ...waypoints]);
    },
    /** @param {number[][]} draft */
    showDraft(draft) {
      setFeatures(draftLayer, [createLine(draft, DRAFT_COLOR, [6, 6]), ...createWaypoints(draft, DRAFT_COLOR, null)]);
    },
    /** @param {number[][]} positions */
    fitPositions(positions) {
      if (!positions.length) return;
      const firstX = ol.fromLonLat(positions[0])[0];
      const coordinates = positions.map((position) => unwrapCoordinates([ol.fromLonLat(position)], firstX)[0]);
      view.fit(ol.boundingExtent(coordinates), { padding: [50, 80, 50, 80], maxZoom: MAX_FIT_ZOOM });
    },
    close: () => map.dispose(),
  };
}
