-- LMTP has no login, so this passdb refuses each recipient unless the mail comes from a listed address.
-- The refusal is temporary, so a mail server that is missing from the list keeps its mail.

local LISTS = { "/etc/dovecot/lmtp-senders", "/etc/dovecot/emberfs-hosts" }
-- A Unix socket has no address.
local OWN = { [""] = true, ["127.0.0.1"] = true, ["::1"] = true }

local function is_listed(address)
  for _, path in ipairs(LISTS) do
    local file = assert(io.open(path))
    local text = file:read("a")
    file:close()
    local words = " " .. text:gsub("#[^\n]*", ""):gsub("[%s,=\"']", " ") .. " "
    if words:find(" " .. address .. " ", 1, true) then return true end
  end
  return false
end

-- The sender and the machine that has connected differ if that is a proxy. Both must be listed.
function auth_passdb_lookup(request)
  if request.service == "lmtp" or request.protocol == "lmtp" then
    for _, variable in ipairs { "%{remote_ip}", "%{real_remote_ip}" } do
      local address = request:var_expand(variable)
      if not OWN[address] and not is_listed(address) then error(address .. " is not in " .. LISTS[1], 0) end
    end
  end
  return dovecot.auth.PASSDB_RESULT_NEXT, ""
end
