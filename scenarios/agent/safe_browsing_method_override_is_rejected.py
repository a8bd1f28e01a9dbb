"""CLI15, docs/agent.md (v5 takes up to 50 URLs): a search of Google's Python client gets 404 once its URI exceeds 2,048 characters.

That client then sends POST with `X-HTTP-Method-Override: GET` and the query as the body. This script sends the same request.
With --google-client it uses the package google-api-python-client itself. --control searches for 5 URLs instead of 50.
"""

import json
import sys
import urllib.error
import urllib.parse
import urllib.request

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

ENDPOINT = "http://127.0.0.1:983"
MAX_URI_LENGTH = 2048


def search_with_google_client(urls: list[str]) -> dict:
    from googleapiclient import discovery, errors

    service = discovery.build("safebrowsing", "v5", developerKey="key", client_options={"api_endpoint": ENDPOINT})
    try:
        return service.urls().search(urls=urls).execute()
    except errors.HttpError as error:
        return json.loads(error.content)


def search_with_urllib(urls: list[str]) -> dict:
    path, query = f"{ENDPOINT}/v5/urls:search", urllib.parse.urlencode({"urls": urls, "alt": "json"}, doseq=True)
    request = urllib.request.Request(f"{path}?{query}")
    if len(request.full_url) > MAX_URI_LENGTH:
        request = urllib.request.Request(path, query.encode(), {"X-HTTP-Method-Override": "GET"})
    try:
        return json.load(urllib.request.urlopen(request, timeout=60))
    except urllib.error.HTTPError as error:
        return json.load(error)


def test_long_search() -> bool:
    cluster = start_fleet()
    extra_config = f'safe_browsing_address = "{ENDPOINT.removeprefix("http://")}"'
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], extra_config)
    assert wait_until(agent.is_protected, 30)
    urls = ["http://listed-7.example/"]
    urls += [f"https://www.unlisted.test/news/{index}.html" for index in range(4 if IS_CONTROL else 49)]
    response = (search_with_google_client if "--google-client" in sys.argv else search_with_urllib)(urls)
    print_log(response)
    return [threat["url"] for threat in response.get("threats", [])] != urls[:1]


run_scenario(test_long_search)
