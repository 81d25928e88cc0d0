// Routes the URL fragment to a page, and refreshes that page from the controller's API.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const errorBanner = createElement("p", { class: "banner bad sticky", role: "alert", hidden: "" });
const fleetPage = new FleetPage();
let navigationCount = 0;

async function fetchJson(path) {
  const response = await fetch(`api/v1/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function refreshPage(page) {
  try {
    page.update(...(await Promise.all(page.paths.map(fetchJson))));
    page.element.hidden = false;
    errorBanner.hidden = true;
    page.element.classList.remove("stale");
    page.updateTime = formatZonedTime(Date.now() / 1000);
    document.querySelector("#caption").textContent = `Updated ${page.updateTime}`;
  } catch (error) {
    errorBanner.hidden = false;
    page.element.classList.add("stale");
    updateChildren(errorBanner, `Cannot update this page: ${error.message}`,
      !page.element.hidden && `\nIt shows the state at ${page.updateTime}.`);
  }
}

async function showCurrentPage() {
  const navigationIndex = ++navigationCount;
  const jobName = location.hash.match(/^#\/jobs\/(.+)$/)?.[1];
  fleetPage.selectTeam(location.hash.match(/^#\/teams\/(.+)$/)?.[1] ?? "");
  const page = jobName ? new JobPage(jobName) : fleetPage;
  document.title = `${page.title} · streamscale`;
  page.element.hidden = true;
  errorBanner.hidden = true;
  document.querySelector("main").replaceChildren(errorBanner, page.element);
  while (navigationIndex === navigationCount) {
    if (!document.hidden) await refreshPage(page);
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

addEventListener("hashchange", showCurrentPage);
showCurrentPage();
