# variant: --top
# variant: --stop-propagation
"""CLI18: a listed popup with an inherited sandbox keeps the file of its own link if that has the attribute `download`.

--top: the link has target=_top instead. --stop-propagation: its listener stops the event. --control: a plain link.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

FRAME_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-downloads',
    srcdoc: '<script>open("http://listed.test/")</script>',
    onload,
}))).then(() => {})"""
LINK_SCRIPT = "document.body.innerHTML = '<a href=http://cdn.test/file.txt %s>Link</a>'; document.links[0].click()"
ATTRIBUTES = {"--top": "target=_top", "--stop-propagation": "onclick=event.stopPropagation()"}


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])
    test.run_script(test.open_page("http://news.test/"), FRAME_SCRIPT)
    attribute = "" if IS_CONTROL else ATTRIBUTES.get(sys.argv[-1], "download")
    test.run_script(test.wait_for_tab("http://listed.test/"), LINK_SCRIPT % attribute)
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
