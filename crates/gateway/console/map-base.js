// The map's background, from data that the gateway serves: countries, a graticule and airports.

import * as ol from "./vendor/openlayers.js";

/** @typedef {[icao: string, iata: string, city: string, longitude: number, latitude: number]} Airport */

/** The width of the world in Web Mercator. */
const WORLD_WIDTH_M = 2 * ol.fromLonLat([180, 0])[0];
const MIN_AIRPORT_ZOOM = 5.5;

/** @type {Promise<[object, Airport[]]> | undefined} */
let baseData;

/** @param {string} name */
async function fetchAsset(name) {
  const response = await fetch(new URL(`vendor/${name}`, import.meta.url));
  if (!response.ok) throw new Error(`${name} has status ${response.status}`);
  return response.json();
}

/** Shifts each coordinate by whole worlds to the one nearest its predecessor, so that no line goes around the world.
 * @param {number[][]} coordinates in Web Mercator */
export function unwrapCoordinates(coordinates, startX = coordinates.at(0)?.[0] ?? 0) {
  let previousX = startX;
  return coordinates.map(([x, y]) => [
    (previousX = x - WORLD_WIDTH_M * Math.round((x - previousX) / WORLD_WIDTH_M)),
    y,
  ]);
}

/** @param {string} color @param {ConstructorParameters<typeof ol.Text>[0]} [options] */
export function createLabel(color, options) {
  const stroke = new ol.Stroke({ color: "#0d1219", width: 3 });
  return new ol.Text({ font: "12px system-ui, sans-serif", fill: new ol.Fill({ color }), stroke, ...options });
}

/** The data's rings cross the antimeridian, and Antarctica's goes around the pole. @param {object} topology */
function createCountryLayer(topology) {
  const countries = new ol.TopoJSON({ layers: ["countries"] }).readFeatures(topology);
  const features = countries.flatMap((country) => {
    const geometry = country.getGeometry()?.transform("EPSG:4326", "EPSG:3857");
    const parts = geometry instanceof ol.MultiPolygon ? geometry.getPolygons() : [/** @type {ol.Polygon} */ (geometry)];
    const polygons = parts.map((part) => {
      const rings = part.getCoordinates().map((ring) => unwrapCoordinates(ring));
      const polarRing = rings.filter((ring) => Math.abs(ring[0][0] - ring[ring.length - 1][0]) > 1).at(-1);
      polarRing?.push([polarRing[polarRing.length - 1][0], -WORLD_WIDTH_M], [polarRing[0][0], -WORLD_WIDTH_M]);
      return new ol.Polygon(polarRing ? [polarRing] : rings);
    });
    polygons.sort((first, second) => second.getArea() - first.getArea());
    return polygons.map((geometry, index) => new ol.Feature({ geometry, name: index ? "" : country.get("name") }));
  });
  const text = createLabel("#66758c");
  const [fill, stroke] = [new ol.Fill({ color: "#1c2633" }), new ol.Stroke({ color: "#3a495f" })];
  const style = new ol.Style({ fill, stroke, text });
  return new ol.VectorImageLayer({
    source: new ol.VectorSource({ features }),
    imageRatio: 1.5,
    style: (feature) => (text.setText(feature.get("name")), style),
  });
}

/** @param {Airport[]} airports */
function createAirportLayer(airports) {
  const features = airports.map(
    ([icao, , city, ...position]) =>
      new ol.Feature({ geometry: new ol.Point(ol.fromLonLat(position)), name: `${icao} ${city}` }),
  );
  const text = createLabel("#7f8ea5", { font: "11px system-ui, sans-serif", offsetY: 13 });
  const style = new ol.Style({
    image: new ol.Circle({ radius: 3, stroke: new ol.Stroke({ color: "#7f8ea5" }) }),
    text,
  });
  return new ol.VectorLayer({
    source: new ol.VectorSource({ features }),
    minZoom: MIN_AIRPORT_ZOOM,
    declutter: "airports",
    style: (feature) => (text.setText(feature.get("name")), style),
  });
}

export async function loadBaseMap() {
  baseData ??= Promise.all([fetchAsset("countries.json"), fetchAsset("airports.json")]);
  const [topology, airports] = await baseData.catch((error) => {
    baseData = undefined;
    throw error;
  });
  const graticule = new ol.Graticule({
    strokeStyle: new ol.Stroke({ color: "#8f9db11c" }),
    showLabels: true,
    targetSize: 200,
    lonLabelPosition: 1,
    lonLabelStyle: createLabel("#66758c", { textBaseline: "top", offsetY: 4 }),
    latLabelStyle: createLabel("#66758c", { textAlign: "end", offsetX: -4 }),
  });
  return { layers: [createCountryLayer(topology), graticule, createAirportLayer(airports)], airports };
}
