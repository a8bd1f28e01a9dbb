# expected-failure: 2264
"""CLI18: a listed, sandboxed popup keeps the file of its own link if that link's listener clicks another link.

--control: the link has no listener.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

FRAME_SCRIPT = """new Promise((onload) => document.body.append(Object.assign(document.createElement('iframe'), {
    sandbox: 'allow-scripts allow-popups allow-downloads',
    srcdoc: '<script>popup = open("http://listed.test/"); onmessage = ({data}) => popup.location = data</script>',
    onload,
}))).then(() => {})"""
LISTENER = "" if IS_CONTROL else "onclick=document.links[1].click()"
LINKS = f"<a href=http://cdn.test/file.txt {LISTENER}>File</a><a href=http://ads.test/ target=_blank>Ad</a>"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"], ["--disable-popup-blocking"])
    test.run_script(test.open_page("http://news.test/"), FRAME_SCRIPT)
    popup_tab_id = test.wait_for_tab("http://listed.test/")
    test.run_script(popup_tab_id, f"document.body.innerHTML = '{LINKS}'; document.links[0].click()")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
